# Time that one clock cannot move

**Problem.** An owner bounded the replicated clock by its own wall clock at start-up. A node that started a month ahead
therefore expired every request id of its shards for good, and fired every timer at once.

| Option | Result |
| --- | --- |
| Count only elapsed monotonic time | Lags for ever after a full shutdown, and cannot be compared with the time in a UUIDv7 |
| Let the clock gain at most a fixed step at each election | Repeated elections add up, and timers stay wrong |
| Refuse leadership on a skewed node | A shard whose newest log is on that node would stall |
| The median of all reachable nodes' clocks, carried by heartbeats (chosen) | 9 bytes a heartbeat and no new message |

A delayed heartbeat can only understate its sender's clock, so each node keeps a peer's highest recent sample, and takes
the earlier of two middle values. Within 200 ms of the median it uses its own clock, which keeps event times smooth.

On separate machines, a switch node restarted two days ahead under load. It reported a skew of 172,800.015 s, took its
shards back, and the number of live calls did not change.
