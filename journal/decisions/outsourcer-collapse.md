# The collapse of `outsourcer`

## Questions for separate machines

1. At the step to 250,000 events/s, which thread of which role saturates first, and what keeps the cluster from recovering? One machine cannot hold 73,000 streams beside the full feed.
2. Do the fixes remove that collapse? If not, what is the highest scale that holds?
3. On the final code, do `three-sites`, each loss of a site, `backlog-external` and `shift-change` hold their limits on 24 switch nodes, three times each?
4. Does `shift-change --scale 10` hold its limits on 96 switch nodes, and `outsourcer` in one site and in three?
