# Bills that do not depend on faults

## Problem

Only a leg's own signal carried its time. Every other end used the time of processing, and the checker expected exactly that.
These figures are from real processes: three switch nodes, two trunks, and `SIGSTOP` for the pauses.

| Case | Phone | 0.1.0 | Now |
| --- | --- | --- | --- |
| `talk-6000` bridged to `talk-5000`, two nodes paused for 40 s | 6.0 s | 42.2 s | 4.9 s |
| `talk-5000` with `max_duration_ms` 15,000, in that pause | 5.0 s | 40.8 s | 5.0 s |
| `talk-30000` with the same limit | 30.0 s | 40.8 s | 15.0 s |
| Trunk killed after 2 s | 2 s | 64.3 s | 2.0 s, estimated |
| The same with a limit of 15 s | 2 s | 15.0 s | 2.0 s, estimated |
| The same with a `hangup` command after 10 s | 2 s | 10.1 s | 1.9 s, estimated |
| Trunk restarted after 4 s in a queue | 4 s | Did not end | 4.1 s, estimated |
| Trunk paused for 70 s, 2 s into a call | 72.5 s | 64.2 s | 1.8 s, estimated |
| `talk-2000` dialed at the start of that pause | 2.0 s | Unanswered | 2.0 s |
| Directives resent in 7 s, a minute after a trunk with 500 calls died | | 6,684 | 0 |

## Options

The first guess was to pass the cause's time to each release. That fixes only half. After an outage, timers, commands and
resent signals arrive in any order, so a timer can release a leg whose earlier hangup is still in the trunk.

| Option | Result |
| --- | --- |
| Only the time of the cause | A 5 s call with a limit of 15 s is billed 15 s |
| A grace period after each election | Misses a cut between the trunk and the cluster, and has no right length |
| Emit `leg.hangup` once the trunk acknowledges the release | Exact, but adds a round trip and a commit to every hangup |
| A later event that corrects a bill | Exact after any cut, but follows `call.ended` and gives a leg two bills |
| One watermark for each trunk or shard | One stuck signal delays the hangups of unrelated calls. A trunk also has an old shard for a leg that has just moved. |
| A watermark for each trunk, and a question about single legs while it is old (built) | No delay when healthy, and one round trip while another shard is down |

Only the last was built; the others were rejected by reasoning.

## Decisions

- The node asks and the trunk replies with ages. A report that the trunk sent unasked could lie in a paused node's socket for
  40 s and then look fresh, and one with the trunk's own time would depend on its clock.
- A command does not wait for an unreachable trunk. Refusing `hangup` for a minute would also keep the call's other parties
  connected. Its bill is marked as an estimate instead. Timers wait, because no request is blocked by them.
- A hangup that occurred after an overdue deadline fires that timer, or the bill would depend on which arrives first. An answer
  after an overdue ring deadline stands, because those people are talking.
- At first every release tolerated 700 ms of unconfirmed signals. The billing example then billed 1 of 2,136 legs as 0 ms instead of
  471 ms while a node was killed, which fits a delayed answer. A peer's hangup now asks about an unanswered leg, at the cost of one round trip.
- Progress is stored for each process of a trunk. Otherwise a restarted trunk, which has nothing unconfirmed, would vouch for
  the phones that it lost. It is stored for each generation too, because a recovery can lose a hangup that was confirmed.
- A dead trunk and a cut one look the same. Ending an answered leg at 60 s shortens its bill, but ending a ringing one can lose the
  whole bill, so such a call waits 180 s. A longer cut still loses answers; only a correcting event could prevent that.
- A restarted trunk knew a lost leg by its signal count, which is 0 for a caller that a command answered. It now compares the
  leg's age with its own uptime. The trunk decides, since a wrong cluster clock must never end a leg that has a phone.
- `answer`, `hold` and `unhold` wait like a release. Otherwise an `answer` that overtook the phone's own shortened a 4 s bill to 2.5 s.
- The wait for a peer's delayed answer at first applied to commands too. No report can reach the present, so each such peer got an estimate.
  The checker accepts any estimate, and a run without faults now requires that there is none.
- Owners stop sending to an unreachable trunk, rather than backing off. Its return already resends every directive.

## A gather's deadline is no cause

The audit's fault test once reported a leg that ended 1,535 ms after its cause. The first guess, a leg that was answered after its
cause, was wrong: such a leg has no talk time and was already exempt. The rule read `expires_at` from every event, and gather events
have a field of that name. So a `hangup` that a failover delayed for over 1 s after a 50 ms gather was a violation, and a long gather
hid a bill past `max_duration_ms`. Only `call.*` events now set the deadline.

## Two stalls of one delivery

`ProcessFaultTest` once found a stall of 445.044 ms for other calls, above the 442.623 ms of all calls. The test was right, and
`bench` had two errors. It read the clock a second time after parsing the event. It also added a histogram of two digits to one of
three, which records each bucket at its lowest value: 442,623 is 216 x 2,048 + 255, for any latency up to 444,415.
