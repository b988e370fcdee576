# One tenant's traffic expires another's events (open)

- **Cause:** The feed is one sequence of segments with one retention floor. At the size cap, the oldest segment goes, whoever's events it holds.
- **Holds today:** If every tenant has `max_event_bytes_per_second`, their sum gives the retention, apart from [shared trunks](tenants-2-signals-of-shared-trunk.md). `status` warns otherwise.
- **Rejected, by reasoning:** A default limit of the cap divided by `event_retention` would refuse most calls of a cluster with a small disk as soon as it has two tenants.
  Keeping a segment for another tenant's cursor would let one abandoned subscription stop every other tenant.
- **Open:** The fix is a floor for each tenant, and a compaction that rewrites old segments without the tenants that exceed their share. Reads, indexes, backups and the copies between replicas all assume whole segments.
- **Test:** The expected failure `RetentionTest.keepsCursorOfOneTenantThroughTrafficOfAnother`
