# Tests that had been relaxed

A review of the history (a model) found them. Another model, which wrote none of the changes, judged each.

| Id | Test | Verdict | Now |
| --- | --- | --- | --- |
| J48 | `LoadTest` | The earlier bound was right. | Restored: under 10,000 for each of eight seeds. The highest was 9,591. |
| J49 | `FeedFaultTest` | The earlier test was wrong. A bit can flip in a record that only the last read needs, and that read must then fail. | There are no more retries than flipped bits. One of 24 seeds retries, once. |
| J50 | `GrayFailureTest` | The earlier expectation is outdated: a relay now bypasses a link that is suddenly slow. | The sudden 450 ms is tested again. The gateway's feed must be current, and no node degraded. |
| J51 | `HandshakePacerTest` | The earlier bound was wrong only for a long cycle, which a real clock cannot exclude. | On a simulated clock, a short cycle starts exactly 8. |
| J52 | `RoundPacingTest` | It allowed one interval more than before. | Restored. `RoundPacerTest` also checks the exact times. |
| J53 | `StreamBalancerTest` | The earlier bound was wrong for a random sample. Two thirds is its mean, and this seed moves 90 of 120. | At most two thirds of the cost move, and no client moves twice. |
| J54 | `ProcessFaultTest` | The earlier test was wrong. A shard involves each of its owners of the last 30 s, so after a few faults no other call may remain, and 0 is right. | Unchanged. `OtherCallsStallsTest` checks the exact figures. |
| | `SlowLeaderTest` | The threshold fell from 12 to 7 ticks, because 12 [missed a starved leader](../decisions/slow-leaders.md). Five ticks keep the margin of two. A later change dropped the slow switch node. | The slow switch node is restored. |
| | `broadcast` | The earlier workload was wrong: its fill ran at over three times the rate that it measures. | Unchanged. The [p99 of 5.7 s](../decisions/overload.md) after such a burst was not measured again. |
