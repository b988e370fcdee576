# Running the call engine on encoded calls

**Problem.** After `switch-cpu.md`, each event still decoded its whole call, rebuilt it, encoded it and compared the two
encodings, and every replica parsed the entry into objects. The goal was to cut the share of the shard, the calls and the
command routes several-fold.

**Result.** A warm engine step is 3-5 times cheaper for a usual call, and 3.5-27 times for a large one. **On the cluster that
share fell by only 11-23%, and the core threads' total by 0-11%, so the goal is missed.**

## The engine alone

One thread in a loop under ZGC, from the encoded call to the encoded event and the patch. One run of 1 s a cell.

| Call | `speech`, µs | Its allocation, KB | `set_attributes`, µs |
| --- | --- | --- | --- |
| 2 legs, 2 attributes | 3.6 to 0.76 | 5.8 to 2.5 | 4.2 to 1.3 |
| 300 attributes, 31 KB | 133 to 5.0 | 150 to 34 | 144 to 20 |
| 250 legs | 112 to 23 | 183 to 57 | 97 to 27 |

The cost still grows with the call: an event copies its bytes once and indexes each leg. Editing in place with an undo log
would remove the copy. It was not built, because snapshots, reads and a lost leadership would all have to undo.

## On the cluster

The flows of `shift-change` at 25,000 events/s, with 3 switch nodes, one gateway and one consumer on an 8-core virtual machine,
and pre-touched heaps. A cell is µs per event, summed over the three core threads and divided by a profile. A column is one run.

| Step | Before | Before | A | B | C | C, no prefetch | Final | Final |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Signals | 7.9 | 6.1 | 3.8 | 3.4 | 3.8 | 4.3 | 5.3 | 5.1 |
| Commands | 7.4 | 7.3 | 5.6 | 6.6 | 7.7 | 7.9 | 7.4 | 7.9 |
| Joins | 4.0 | 4.1 | 3.8 | 3.7 | 3.9 | 4.1 | 4.1 | 4.1 |
| Applying, owner | 8.5 | 8.5 | 7.3 | 4.7 | 4.6 | 6.2 | 7.2 | 6.8 |
| Applying, followers | 6.6 | 7.3 | 6.2 | 9.8 | 4.2 | 3.4 | 4.1 | 4.0 |
| JSON | 5.5 | 5.1 | 4.4 | 4.5 | 4.6 | 5.1 | 5.5 | 5.7 |
| Routing | 5.5 | 5.9 | 5.1 | 6.1 | 6.2 | 6.0 | 6.7 | 6.4 |
| Trunk messages | 4.4 | 3.7 | 3.1 | 2.8 | 3.0 | 2.9 | 2.6 | 2.3 |
| **Sum** | 49.8 | 48.0 | 39.3 | 41.6 | 38.0 | 39.9 | 42.9 | 42.3 |
| Whole threads | 87 | 86 | 78 | 84 | 81 | 82 | 83 | 86 |

- **A** edits encoded calls, applies entries in place, and runs a trunk's signal with no router. Only this column has the
  same pacing as the first two. The later ones include replication in rounds, which wakes the thread more often.
- **B** also delays directive acknowledgments by 40 ms and trims JSON parsing. Both gains are below this table's noise; see [the last section](#each-change-alone).
- **C** also makes a follower apply up to 128 entries of a shard together, which halves that step.

A third final run summed to 41.0 of 82. A third run of the old build collapsed, with 503 elections and a p99 of 17 s. No run of a new build did.

## Why the gain is small

A command takes 1.3 µs in the loop and about 25 µs in the cluster. On these machines a thread that has slept finds its code
and data out of the cache, so a step costs its number of distinct cache lines. A round has about one command of each type,
so little is shared. Only steps that could wait, and so run many at a time, became much cheaper.

## Wrong guesses and rejected options

| Idea | Result |
| --- | --- |
| Reading a batch's payloads and calls ahead, so that the misses overlap (`40d5c2d`) | No gain; see the table |
| 12 shards instead of 192 | At half rate, 59% of a core against 57%, in a run in which every other thread was 15-20% slower |
| The default inlining limits, and huge pages | Core 70% to 64%, but the optimizing compiler 6% to 18% after a minute |
| Rare paths are still in the first compiler's code | 94-95% of the samples were in optimized code |
| Clients send commands to the owner | Not built: the workloads choose the entry node. Trunks already do. |
| A hand-written JSON parser | Not built: building the tree is 2-5% of a core thread |
| JSON on another thread | Not built: it adds wake-ups, and commands that enter at a gateway already have it |

## Bugs that the change caused

- The reducer took an enqueued call's queue from the event's header, which the gateway had removed. Most simulation seeds failed.
- A join's vote shared the array of its call, which a later entry patched while the vote was queued. One seed of 1,500 failed.

## Handoffs

A call's next deadline is now in its record, so a new owner reads no call state for its timers. It sends the directives of the
log's last 500 ms at once, and repeats the others over 2 s.

The guess that decoding caused stalls of 0.2-1.4 s was probably wrong: with pre-touched heaps, the old build has none.
Four drains a run, at scale 0.15 with 2,000-3,000 calls a node, stalled for:

| Build | Stalls, ms |
| --- | --- |
| Before | 124, 47, 51, 86 |
| After | 80, 44, 363, 34; and 93, 44, 58, 44 |

A cluster's first handoff is its slowest. The 363 ms came just after the restarted node was undrained; its cause is unknown.

## Transfers

A request waits for its owner's next round. A batch with a join is now handled on arrival, so that the lock is proposed in that
round. At scale 0.4, the transfers' median exceeded that of all actions by 5.8 ms with this and 6.6 without, in the two runs
with equal noise. Their p99 was 1.62 and 1.41 times the others' with it, and 1.49 and 1.48 without: no measurable gain.
At full rate the final build had 1.27, 1.44 and 1.41.

## Memory after 15 minutes

Three nodes with 24 shards at scale 0.125 have the load of three of 24 at `shift-change`. After 17 minutes the live heap was
100 MB: 61 of byte arrays, mostly closed calls, and 27 of `long` arrays. The RSS went from 272 MiB at 2 minutes to 484-546.
**The goal of 256 MiB is missed at a sustained peak.** By arithmetic, a day of creation ids adds 26 MB a node at the average
rate, and 212 MB at the peak.

A snapshot now shares closed calls and creation ids instead of [copying them](#each-change-alone). Compressing closed
calls would save an estimated 25 MB, for 1-2% of the core thread, and still miss the goal. Only reading both from disk would
meet it, which was not built.

## Each change alone

These are [ablations](ablations.md).

| Change | Quantity | With | Without |
| --- | --- | --- | --- |
| Acknowledgments of directives wait 40 ms | A trunk's messages/s to 3 nodes | 5,475-5,540 | 7,107-7,179 |
| | To 24 nodes | 11,720-11,735 | 20,694-20,708 |
| A request's tree is built without `readTree` | µs per 296-byte command, in a loop | 1.7, 1.7, 1.2 | 2.1, 2.0, 1.8 |
| | After a sleep of 1 ms | 9.2, 6.1, 5.9 | 14.2, 8.6, 7.6 |
| | Allocated bytes | 2,384 | 3,504 |
| A snapshot shares closed calls and creation ids | µs to encode it | 8.6, 8.2, 5.1 | 445, 422, 354 |
| | Allocated KB | 15 | 3,610 |

The messages were counted in the simulation, at 12,500 signals and 12,500 commands a second, each command with one directive. The snapshot
has 2.5 MB of closed calls, 72,000 creation ids and no live call.
