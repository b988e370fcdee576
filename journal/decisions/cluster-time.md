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

## Errors that never overlap

The highest sample stayed for 2 to 4 s. Three of four clocks that were 300 s ahead for 0.6 s each, one after another, thus formed a majority,
and 6 of 20 calls ended at their `max_duration_ms`. The simulation's seeds 2018 and 5043 had the same cause.

| Option | Result |
| --- | --- |
| Use only the latest sample | Delayed heartbeats move the median back, and samples are still up to a second apart |
| Let each clock vote for the value of its recent range that is nearest to the median | The receiver cannot tell a step from a delay, so one late heartbeat at start-up sets the clock back for 4 s |
| Advertise the cluster's time after a start too | A node that first hears only a slow clock repeats it, and two such nodes keep each other wrong |
| The sender detects its own step, votes for the median for 5 s, and tells receivers to discard its samples (chosen) | One counter in the heartbeat. A step of all clocks is followed 5 to 9 s later. |

Only the last option was built. A process that starts with a wrong clock counts at once, but a start takes longer than the next heartbeat of a corrected peer.
