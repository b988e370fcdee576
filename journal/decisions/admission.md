# Admission under overload

[Admission at each owner](admission-at-owners.md) has replaced this design.

**Problem.** The [earlier rule](overload.md#refusing-by-queueing-delay) refused any command once an owner's replies had been late for
1.5 s. Live calls suffered as much as new ones, and a flood through one node got another application's commands refused elsewhere.

**Decision.** Each node measures how much longer than usual its work waits, and reports that only while it is congested. Each entry
node then limits each application's rate of new calls. Other commands are limited only if their own surge keeps the delay severe.

## Measurements

One run each of `overload`, with the six servers on 4 of 32 cores. The workload changed between the rows.

| Threshold | Load before the surge | p99, ms | Elections | Part of capacity | Recovery |
| --- | --- | --- | --- | --- | --- |
| 40 ms | `steady` | 137 | 0 | 0.57 | 20 ms |
| 40 ms | `steady`, after an earlier surge | 142 | | 0.66 | |
| 40 ms | The same, with three attempts per call | 139 | 0 | 0.70 | 2.6 s |
| **100 ms** | `shift-change` | **3,490** | **65** | **0.20** | 0.37 s |

No run kept 0.8 of the capacity. In the first, throughput rose from 39,000 to 69,000 events/s, probably as code was compiled.

The last run collapsed for the first 20 s of the surge, and then kept a p99 under 175 ms. See [the collapse](#collapse-at-the-start-of-a-surge).

Earlier versions of the workload on one 8-core machine, at scale 0.5:

| Admission | p99, ms | Elections | Part of capacity |
| --- | --- | --- | --- |
| None | 41,700 | 397 | |
| From 40 ms | 162, 159, 184 | 0 | 0.45-0.55 |
| From 100 ms | 349 | 0 | 0.54 |

## Collapse at the start of a surge

A new call causes most of its work later, so thousands are probably admitted before the delay reaches 100 ms. Elections
and handoffs follow. The final workload at scale 0.5, on 8-core machines:

| Variant | p99, ms | Elections | Highest events/s | Kept |
| --- | --- | --- | --- | --- |
| A degraded node reports its delay while its own demand surges | 3,928 | 128 | 24,304 | Yes, but it was not the cause |
| Also, a quarter of the usual rate as the floor when the demand is six times the usual | 5,075 and 11,583 | 129 and 289 | 26,747 and 24,540 | No |
| Also, such a surge is limited from 20 ms | 783 | 0 | 53,310 | No |
| Only the first, with a threshold of 40 ms | 282 | 0 | 27,032 | No, see below |

The lower floor cut the delay from 940 to 158 ms in the queueing model, which has no elections, but did not help real processes. The third
run had twice the capacity, probably from a quieter host, so it is not comparable. [A later fix](../bugs/J1-latency-at-start-of-surge.md) builds on it.

## Wrong guesses

- *A threshold of 40 ms is safe.* It gives the best figures above, but refuses work that fits. A longer delay makes larger batches, and so more
  capacity. `shift-change` on a saturated 8-core machine had a p99 of 5.4 s with it, and 187 ms without admission. The threshold became 100 ms,
  and only a large surge lowers the target to 40 ms. On that machine a cold start still leaves a backlog of retries: the p99 was 8.1 s, and about 80 ms once it had cleared.
- *Any retry may win a token.* In a saturated `rolling-drain`, some callers lost every draw for 66 s. Half of the rate now goes to the oldest retries, which gave 12.7 s.
  With the threshold of 100 ms, and other changes, the stall was 1.5 s.
- *A restarted cluster should refuse its backlog.* See [restarts](cluster-restart.md).
- *Stopping the servers for part of every 10 ms models a small cluster.* It collapsed even at the base load. The workload sets CPU affinity instead.

## Open

- Fairness between applications is tested only in the queueing model of `AdmissionTest`.
- A flood of signals or malformed requests does not count as a surge of commands.
