# Backpressure and floors

[Surges with no idle CPU](surges-with-no-idle-cpu.md) has since changed the floors of tenants and the allowance for long rounds.

**Problem.** [Admission at each owner](admission-at-owners.md) refused single commands of a pipeline, which later ones then overtook. It also refused new calls after failovers and at high rates
that the cluster could carry, and `overload` held its limits in one of five runs.

**Decision.** Commands to live calls wait, and their sender's window shrinks. Only the sender that has a surge loses its floor. A new owner gets a credit.
[Call ownership](../../docs/contributors/calls.md#overload) has the design, and [Performance](../../docs/operators/performance.md#overload) the figures.

## Keeping a pipeline in order

| Option | Why not |
| --- | --- |
| Refuse only the newest waiting command | Later ones can be on their way before the refusal arrives. |
| Refuse every later command to that call until the repeat comes | SDKs repeat with jitter, so the repeats come in any order. A client that gives up blocks its own hangup. |
| Pause the application's sockets for a time | One read of 128 KiB on each socket refills the queue. |
| **A window for each socket, which halves when an owner reports a queue** | A flood costs the servers nothing once its window is small. |

An independent test (a model) then found the same fault in the request quota, which now makes a WebSocket wait too. Its retest pipelined 300,000 commands with no refusal and no inversion.
The first flood on a cold cluster of 3 cores still gave six inversions, beside errors of offline shards. That was not examined.

## What the traces showed

Each loop logged its delay and rates every 100 ms. Three clusters shared a 32-core machine, each with 4 cores for its servers.

| Guess | Finding |
| --- | --- |
| The target of 9 ms holds the delay | The delay was 20 to 27 ms. The floor of 1.2 times the baseline was about the capacity, and fell only on a "saturated" node, which a thread at 45% never is. |
| A delay of 20 ms is an overload | At 175,000 events/s with admission off, it was 10 to 30 ms, in rounds of 24 ms. So 0.8 of a longer round is now subtracted. |
| A lower highest factor tames the start of a surge | With 4 instead of 16, and a target of 15 ms, the p99 was 218 ms against 213. |
| The first seconds are slow because of the controller | The compilers take 0.6 to 0.9 of the 4 cores in them, and up to 1.7 in a flood or a tenant's first surge. The loops also move to threads then. |
| A flood ends when nothing has waited 100 ms for a second | Backpressure hides it, and the limit then overshot again. It now counts for 3 s. |
| A limited loop's baseline is valid | On a starved machine, one loop of twelve kept a low one, and the p99 reached 26 s. It now takes the node's mean, and the application's new calls are refused. |
| A full queue shows which tenant has the surge | The stall at its start fills the others' queues too. In `noisy-tenant`, the other tenant lost its floor, and had 37,276 refusals. Only the first tenant with a surge now loses it. |

Single runs with a surge of 22 s, before the floors changed:

| Variant | p99; from 3 s, ms | Lowest; highest events/s |
| --- | --- | --- |
| Backpressure and credits | 213; 172 | 37,000; 41,600 |
| The same, less 0.7 of a round | 201; 184 | 37,300; 45,600 |
| The first at ten times the capacity | 235; 193 | 36,600; 41,500 |

The later changes were measured only together. A second set of runs was void, because its host withheld 41% of the CPU time.

## Open

- **`noisy-tenant` misses its limits.** After the fix of the floor, two runs had 17,358 and 158,192 refusals of the other tenant, and p99s of 1.1 and 14.8 s. The second had 390 elections.
  Whether that fix helps or worsens it is unknown. In the surge's first second, the compilers took 1.7 to 2.7 of the 4 cores, and commits 180 to 480 ms. The same surge within one tenant had 0.8 cores and 48 ms,
  so the first traffic of a named tenant, or its request quota, probably invalidates compiled code. The credits of 390 new owners may then have kept the collapse going.
- The p99 has no margin on 4 shared cores, and misses at 1.5 times the capacity. The delay still settles at 20 to 30 ms. `overload_delay: 9ms` and a surge floor of 1 time the baseline are the next things to try.
- A flood's first second passes before any limit binds, because a limit of actions may rise fourfold in 0.25 s. A window that starts small would bound it.
- The warm-up runs no refusal, no queue and no tenant, so their code is compiled when the cores are scarcest.
- A surge during a site's loss ran only on the void host.
