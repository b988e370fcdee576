# A CPU for each busy event loop

**Problem.** `shift-change` on 32 cores had a p99 of 12-14 ms, against a target of half of Kafka's, 9-10 ms. [The profile](profile-of-0.3.0.md) found no single cause, but nearly every hop between two
threads had a p99 of about 2 ms beside a median of 0.2. The gateways also had 1,600 preemptions a second, on a machine with 25 idle cores.

**Cause.** `/proc/PID/task/TID/schedstat` showed it: the three gateways' `core` threads ran for 0.54 s a second and were *runnable without a CPU* for 0.42 s. Linux queued a woken thread on the CPU of the thread that
woke it, which then ran on for a millisecond or two. The likely reason is that a halted virtual CPU counts as preempted, and so not as idle; that was not confirmed. It also explains the gateways' slow syncs,
which [an earlier entry](round-stalls.md) could not.

**Result.** The automatic placement removes nine tenths of the preemptions. **The script's p99 of 8.4 ms below did not reproduce with it.** [Three whole runs](profile-of-one-machine.md#at-25000-eventss) had a median of 5.3-6.0 ms and
a p99 of 13.0-15.7, against 6.5 and 14.7 for 0.3.0. An earlier run, on a host that withheld two cores, had 5.4 and 13.8, with no loop waiting for a CPU. Those runs had other machines and later code, and measured from 35 s
after the start, while the compilers still ran; which of these matters is not known. `threads.pin_event_loops` was not compared with itself in alternating runs.

## Options

A script changed the threads' masks every 4 s within one run, on 32-core virtual machines. A cell is the median of the seconds' p50 / p99 in ms; only cells of one column compare. In run B, the host withheld
much CPU time after the first pass, so each cell has only three seconds.

| Placement | A, nine seconds each | B | Queued, s a second: gateways' `core`; `delivery`; consumers |
| --- | --- | --- | --- |
| None | 6.0 / 13.0 | 5.5 / 11.6 | 0.42; 0.25; 0.82 |
| **Every event loop pinned, also the generator's; all other threads on the remaining CPUs** | **4.6 / 8.4** | | 0.01; 0.00; 0.00 |
| The nodes' loops pinned; all other threads, and the whole generator, on the remaining CPUs | | 4.6 / 8.8 | 0.01; 0.01; 0.70 |
| The same, but the generator may use every CPU | | 5.1 / 12.4 | 0.16; 0.16; 0.77 |
| The same, with two CPUs for each loop | | 5.1 / 11.4 | 0.16; 0.17; 0.77 |
| The nodes' loops pinned, and no other thread restricted | 5.7 / 15.0 | | 0.26; 0.22; 0.84 |

In A, pinning also took the switch nodes' `core` threads from 1.91 to 1.70 cores, and the gateways' from 0.54 to 0.45. Slices of 0.3 ms and a nice value of -10 lowered the gateways' `core` to 0.10 and 0.03 s
beside an unrestricted generator, but the host's noise hid their latency. The latter needs a privilege.

So **the gain needs every busy process of the machine to cooperate.** A client on the same machine that does not is pulled onto the CPU of the loop that wakes it, and pinning is then neutral or worse.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who assigns CPUs | Each process, by the measured idle time. A claim is a lock on one byte of a file, so it ends with the process. | A list in `node.yaml`, which no default could fill. Fixed sets for each process, which waste CPUs near the machine's limit. |
| A competitor that ignores the claims, such as another container | The loop gives up its CPU once it has been queued for a tenth of its run time for 1.5 s, with an exponential backoff. | Staying pinned: the last row above. |
| A busy machine | No claim unless the remaining shared CPUs would be 60% idle with the whole shared load, and none remains below 30%. Three eighths of the CPUs stay shared. | The first version tested the past idle time alone. By reasoning, 24 nodes on one machine would then all have claimed in the same period, and left four CPUs. |
| The mask that `taskset` sets | It is read from the main thread, whose mask is never changed. | |
| Threads that a pinned loop starts | They inherit its one CPU, so each `Worker` thread and each thread of `ParallelRunner` resets its mask first. | |

An update takes about 1.5 ms of a background thread, twice a second. Machines with at most four CPUs have no pinning, and separate machines were not measured.
The Kafka of the comparison, and its clients, are not pinned; they might gain too.
