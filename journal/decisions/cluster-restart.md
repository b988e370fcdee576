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
