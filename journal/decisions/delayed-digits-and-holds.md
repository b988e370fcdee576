# Delayed digits, holds and answers

## Problem

A review found three siblings of [bills that depended on faults](bills-under-faults.md). `BillingScenariosTest` reproduces each.

| Simulated case | Before | Now |
| --- | --- | --- |
| The digits `12` are typed in time, and a cut of 7 s delays the second | `1`, timeout | `12` |
| A 3 s call is held after 1 s. During a cut that delays its hangup, `unhold`, `hold` and `unhold` follow. | 11 s on hold, rendered as all of `talk_ms` | 2 s |
| An answer is delayed, and the peer's hangup is dated 21 ms ahead of the owner's clock | Unanswered | Answered |

On real processes with scripted phones, a pause of two switch nodes for 9 s cost two of four gathers a digit, and now none. The third
case, with 50 ms, billed 0 ms and now 313 ms. The hold is now 1,988 ms. On a healthy cluster, five gather timeouts came 0.3-1.2 ms after
their deadlines before, and 3-45 ms after them now, but the second run shared its machine with a simulation.

## The bill of 0 ms instead of 471 ms

With `EndTime.mayLackAnswer` disabled, the simulation bills a leg as unanswered if its delayed answer precedes the peer's hangup by
less than the 700 ms tolerance. That fits the billing example's failure, which was not itself repeated. The check exempted commands
by `micros < now`, which also exempted every hangup from a trunk whose clock is ahead. It now exempts only the present time.

A `hangup` command or a timer within 700 ms after a delayed answer still bills the leg as unanswered. That is inside a bill's
tolerance of 1 s, and closing it would add a round trip to each release of a ringing leg.

## Decisions

The rejected options were not measured.

- The first plan counted digits in a trunk's progress. A digit that a full backlog refuses would then turn the bill of a `hangup`
  command into an estimate. Only the report on single legs covers digits.
- A gather has no 700 ms tolerance, since a lost digit changes its result. Each timeout costs one round trip.
- The inter-digit timer counts from a digit's receipt, so a slow trunk clock cannot fire it early. Delayed digits are compared with
  each other by their times of typing.
- A leg keeps its last 16 holds, and its bill omits their part after the end. Refusing `hold` while a trunk is unreachable would fail
  commands that succeed today, and an unbounded list would let a call's state grow.

## Signals that arrive after `stop_gather`

A trunk masks digits only once the gather's directive has reached it, and never masks speech. So a cut that outlasted a sensitive gather
and its `stop_gather` saved both in clear, and counted the digits toward the next gather. The first plan was to make `stop_gather` wait for
a report on the leg. That costs a round trip, and fails in exactly this case, since the trunk is unreachable. The leg now stores when a
command ended its masking, and an earlier signal is masked whenever it arrives. A trunk whose clock is behind therefore masks for that much longer.
