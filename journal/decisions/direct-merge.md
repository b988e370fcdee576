# The price of the second commit

An event is committed twice: in its shard and in the feed. Gateways could merge the shards themselves instead. Commit `21c2665`
has a prototype of that, and the next commit removes it. Owners send each publication to every gateway, which runs its own
`Sequencer`, stores the events and delivers them. Subscriptions still use the feed's log.

```sh
./callswitch bench --workload shift-change --scale 0.2 --duration 25 --jvm-option=-Xms384m \
  --jvm-option=-Dcallswitch.direct_merge_gateways=3
```

Three runs each, alternately, with 3 switch nodes and 3 gateways on one virtual machine of 8 cores, at 5,000 events/s. Twice that
rate saturated the machine.

| | Sequenced feed | Direct merge |
| --- | --- | --- |
| Delivery p50, ms | 8.7, 7.1, 12.1 | 11.3, 5.0, 5.1 |
| Delivery p99, ms | 29, 22, 43 | 49, 17, 20 |
| Delivery minus command confirmation, p50 | 1.4, 0.8, 2.7 | 0.0, -0.8, -0.8 |
| The same, p99 | 4.1, 2.4, 8.1 | 0.0, -0.3, -0.3 |
| Server cores | 4.38, 4.41, 4.30 | 4.12, 4.00, 4.02 |

The machine's noise moves delivery and confirmation together, so their difference is the better measure. **The second commit
costs about 2 ms at the median, 5 ms at the p99 and 0.3 cores, 7% of the servers' CPU.** Separate machines were not measured.

That is the most that merging could save, because the prototype lacks what would make it correct:

- Each gateway has its own order. The checker identifies events by offset, so it reported 556,000 to 807,000 violations a run and
  verified nothing. The latencies come from a timestamp in each event, and do not depend on offsets.
- A consumer could change gateways only with a cursor of 192 indexes, and a restarted gateway would have to read the shards' logs.
- Every switch node writes to every gateway. With 96 and 12, that is 1,152 socket writes a round instead of about 110.

The sequenced feed stays.
