# Client barriers

## Problem

A causal partition stopped at each join until the source's partition had acknowledged the source. A router that bridges 10 ms after an answer puts every
source just before its join. So the partitions took turns, each for one handler call and one acknowledgment. With handlers of 5-20 ms, eight of them
caught up at 0.18 times the rate of `order: call`, and fell behind a live feed of 25,000 events/s.

## Options

`partition-catch-up` ran at `--scale 0.12`, with one gateway and a parallelism of 16, on three cores of a busy machine. The figure is the causal group's catch-up
rate over that of `order: call`. No run had a violation.

| Option | Result |
| --- | --- |
| The gateway withholds the joined calls, and sends them later | Not built. The stream would leave offset order, so no offset could resume it. |
| The consumer delays the call until the source's *cursor* has passed the source | 0.67 and 0.70. That cursor waits behind its own delayed joins, so the chain of waits remains among the joined calls. |
| **The same, and the source's consumer acknowledges the awaited call by itself** | 1.06 and 0.93. Waits chain only within a lineage. It needs no new replicated state. |

With the workload's own parallelism of 128, at `--scale 0.15` and three gateways, those cores were the limit, and one run gave 0.84.

A first comparison misled. It counted handler calls over 7 s of a backlog, three times each, against 6,587-7,177 a second for `order: call`. Waiting at the gateway had
3,845-4,086, the cursor alone 6,498-6,816, and acknowledgments by call only 5,905-6,584. The cursor alone had simply run ahead on other calls, while the joined ones grew
older. Only the time until the whole backlog is handled shows the difference.

## The messages

Further SDKs and consumers have to implement this, so the choice went by how little they need.

| Option | Why not |
| --- | --- |
| Send each join with its dependency, for the consumer to resolve | The source's partition is usually in another process. |
| "Hold this offset", and later "release it" | A release is lost with its connection, so a reconnect needs a second mechanism. A recovery also renumbers offsets. |
| Credits from the consumer, so that it never stops reading | One more protocol in every consumer |
| **The whole list of delayed calls, each time** | The consumer replaces a set. The gateway can skip lists while a socket is full. |

A list costs about 12 bytes a call. Lists that only free calls are spaced by their size, and a backlog's list looks 64 barriers ahead.

A release travels in the stream, behind the events that it frees. A consumer that stops reading at a full buffer would never see it. So it reads while it has nothing
to run, and the gateway bounds its memory: 8 MiB of encoded events after the first barrier, and none after a reconnect until the older barriers are cleared.

`complete_offset` exists for one case. A new gateway's scanner can fill up before it reaches the resumed offset. It must then free the calls that it has passed, or
the acknowledgments that it waits for never come, and it must not free the later ones.

The request is a header, which a gateway of 0.3.0 ignores. Before format 4 a stream passes no barrier, since its consumer could reconnect to such a gateway.

## What the simulation found

Its consumer knows nothing about joins: it only skips the listed calls. That tests the lists alone, where the SDKs' order by interaction would hide a missing call.

- A barrier used to *replace* its dependencies, because nothing could pass it. Now a later call of the same partition can, so a call keeps them until they are acknowledged.
- With no filter, the live scanner sees only joins and splits, and never the first event of a split's target. Those targets were not listed, which failed 5 of the first 200 seeds.

A planted bug that omits calls from the list fails the second seed.
