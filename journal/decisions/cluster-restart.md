# Restart of a whole cluster

**Problem.** Commands must work 10 s after a restart of every node, and consumers must be live after 20 s. The goals are 3 and 5 s.

One run each of `cluster-crash` on 32 cores:

| Change | Commands recovered after |
| --- | --- |
| None | 16.8 s |
| The heap's pages are populated in the background, and nothing is refused during the start | 12.0 s |
| The Java SDK earns two retries per fast success, instead of one | 10.1 s |

So the commands' limit is narrowly missed. The consumers' limit held. With all nodes on one 8-core machine at scale 0.3, compilation
dominates, and the time fell from 43 to 23.6 s.

Admission first took the backlog of retries for a surge, since a new process knows no usual rate. On three machines at scale 0.7, recovery
took about 21 s (with a profiler attached). It took about 9 s once a node reported no delay in its first 20 s.

Two power losses on separate machines at scale 0.5 left no violation and no failed or unfinished action. Consumers were live after 16 and 12 s.
There were 416 elections and 316 handoffs, since cold switch nodes counted as degraded.

**Rejected.** An ahead-of-time class cache saved 1.1 s of a start of 3.5-4 s, but needs a training run of 20 s for each build.

## Where a restart's time goes

A trace of each process, on 32 cores of which the host withheld a fifth, had these medians for a switch node, in seconds: `main` 0.9, configuration 2.0, listening 4.9, snapshots restored 6.9,
shards owned 9.4, commands recovered 14.1. Snapshots were already restored on all shard loops.

| Cause | Change |
| --- | --- |
| One thread loaded 6,200 classes: Logback's XML parser, Jackson, Netty and the message descriptors in turn | Each library starts on a thread of its own, and a node skips `logback.xml` |
| The log is written with `O_DIRECT`, so recovery read 230 MB from the disk, one file at a time | Other threads read the files ahead of it |
| Each replayed entry was parsed in recovery, parsed again when read, and encoded again on the core thread | Replay and catch-up pass the stored records on |
| All 192 logs were replayed together, and a read was discarded if its loop was full by then | Eight reads at a time, only for a loop with room, and those of won groups first |
| Collapsing the heap into huge pages copied 2 GiB meanwhile | It follows the warm-up |

The changes were not timed one by one. With the first, third and fifth, and an earlier form of the fourth, four crashes in one run on a quiet machine compared JVM options. The state grows with each crash.

| Options | Listening | Last shard owned | Commands recovered, s |
| --- | --- | --- | --- |
| As shipped | 2.8 | 5.3 | 7.0 |
| Six compiler threads | 3.3 | 6.2 | 7.7 |
| An ahead-of-time cache, trained on a start and its warm-up | 2.6 | 4.5 | 5.8 |
| Both, and `-Xms32m` | 2.4 | 5.5 | 7.5 |

Committing the initial 2 GiB heap delays `main` by 0.65 s, but growing it during the replay costs more. The cache shortened the whole by over a second in that one sample.
It is not shipped, because each JDK and build needs a training run of about 20 s, which would delay a first `up`. With ZGC, JDK 25 stores no heap objects in it, so lambdas are still linked at each start.

### The final code is slower than that

Three crashes in one run on 32 cores, with the prefetch, the strict order of the replay and the new admission, in seconds:

| Crash | Listening | Median; last shard owned | Signals and routed commands caught up | Commands recovered |
| --- | --- | --- | --- | --- |
| 1 | 2.9 | 4.4; 6.0 | 6.7 | 11.0 |
| 2 | 3.0 | 5.8; 8.6 | 8.9 | 14.5 |
| 3 | 2.9 | 5.0; 6.3 | 7.1 | 10.0 |

The required 6 s are missed, and these are worse than the 7.0 s above and the 8.2 s before any change. The causes are not separated:

- The last 3 to 5.6 s belong to commands that the SDK sent to no known owner, which include new calls. Before the new admission, they ended with the rest. A new process has no baseline rate, and refuses a command after 400 ms.
- The last shard is owned later than with the first order of the replay. The first owners' backlog probably takes the loops from the shards that still replay.
- The prefetch gained nothing: opening the log still takes 0.6-0.8 s.

A node that has run at the peak for 16 minutes was not measured. One with 15 minutes of short calls at 1,300 a second held 242 MB of snapshots and 609 MB of log.
It restarted with no violation, but on a machine at a load average of 190, so its 39 s until the last shard and 95 s until the last command are no measurement.

### From 10 s to under 6

A trace of one crash showed 1,527 refusals of new calls, from 5.7 to 8.4 s, and commands that ended 2.6 s after the signals. Admission now gives a new owner a credit, which closed that gap.
Twelve further crashes in two runs on 32 cores then compared options, one sample each. The first run's host was the noisier, and the state grows with each crash. Times are in seconds from the nodes' start.

| Run | Options | Listening | Last shard owned | Commands recovered |
| --- | --- | --- | --- | --- |
| 1; 2 | None | 3.4; 3.0 | 7.2; 6.2 | 8.3; 7.1 |
| 1 | A: an ahead-of-time cache | 2.3 | 4.3 | 5.9 |
| 1 | W: no warm-up | 2.8 | 5.4 | 6.1 |
| 2 | G: the full heap limit from the start | 2.6 | 5.5 | 6.6 |
| 2 | F: followers replay 2.5 s after the leaders | 2.8 | 5.0 | 7.2 |
| 1 | F and P: eight times the replay's reads and buffer | 3.3 | 5.8 | 9.7 |
| 1 | C: six compiler threads | 3.7 | 7.0 | 8.4 |
| 1 | No admission | 2.9 | 6.6 | 7.6 |
| 2 | A, W, G, F and P | 2.1 | 3.3 | 4.7 |
| 2 | Those and C; and also `-Xms32m` | 2.8; 2.3 | 4.6; 5.1 | 5.5; 6.1 |

A, W and G are shipped. **Wrong guess:** that the replay's order or size mattered. F and P gave shards their owners sooner, but the waiting actions ended no sooner.

- **The cache** is a step of the installation, since its training takes 15-20 s, which every build would pay. It also has every class that the warm-up does not reach.
  JDK 25.0.3 gave no warning when a jar's time had changed, so the file's name has the build's checksum.
- **The warm-up** is skipped only if no peer is warm. Postponing it while the node is busy was rejected: a load balancer would wait for readiness, and so keep the commands away.

Three crashes with the shipped code recovered after 5.8, 5.8 and 5.9 s:

| Until | Seconds | What runs |
| --- | --- | --- |
| `main` | 0.7-0.8 | The JVM commits its 2 GiB heap |
| The configuration is read | 1.4 | Jackson, and the other libraries beside it |
| The log is open; the node listens | 2.0-2.2; 2.2-2.6 | One thread verifies the log |
| Witnesses have answered; all leaders are elected | 2.5-2.7; 2.8-2.9 | |
| Half; all of the shards are owned | 3.3-4.1; 3.6-4.6 | Replay, beside the first shards' waiting actions |
| The last late command | 5.7-5.8 | The backlog. The compilers are 55-85% busy, the core thread 60-80% and the loops about 50%. The generator is 0.8 s late at p99, so it may be the limit. |

To approach the state of a long run, one run offered 7,500 short calls a second for 85 s, about as many as 15 minutes of the peak have, but with far fewer commands. The admitted calls and the snapshots' sizes were not recorded.
A killed switch node then listened after 2.4 s, had caught up after 4.5, and had its shards back after 10.7-15.8, since their return is paced. A crash of all nodes recovered after 5.6 s.
