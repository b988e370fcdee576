# The size of one action

## Problem

Every event lists all of its call's agents. With 250 legs, ids of 256 bytes and 1,024 playbacks, a call's end was 1,275 events of 64 KB in one
80 MB entry, which could not commit, so each new owner proposed it again. Directives had a second product: each of 250 lists up to 128 KiB of
playbacks, and the engine built all of them once for each event of an action.

## Options

| Option | Result |
| --- | --- |
| Lower the limits on legs, ids and playbacks | Rejected: no factor is unreasonable alone |
| End a call in several entries | Rejected: the same 80 MB would reach every unfiltered consumer, and a call would need a state in which it is half ended |
| **Limit the two products, and refuse the command that passes one** | 4 MiB admits 250 agents with UUIDs. A state under 4 KiB skips the estimate. |

A larger call that 0.1.0 stored must still end. Once an action has produced 4 MiB, its further closing events list only their own leg's agent.
An agent's stream then misses other legs' hangups, but gets its own and `call.ended`. Its directives list only the playbacks that fit.

## Measurements

Three switch nodes and one gateway on 8 cores with a load average of 18, one run each. The latency is the longest that another call's command
took to reach its journal, in the 0.7 s before the end and around it. No case caused an election.

| Call | Events | Before, ms | During, ms |
| --- | --- | --- | --- |
| Stored by 0.1.0, as above; `hangup` | 1,275 | 84 | 235 |
| The same; its timer | 1,275 | 43 | 98 |
| Ids of 256 bytes: the 120th leg is refused | 120 | 47 | 171 |
| 250 legs, ids of 36 bytes: the 168th playback is refused | 402 | 68 | 172 |
| 250 legs, ids of 8 bytes: the 323rd playback is refused | 573 | 49 | 62 |
