# Signals state what the phone had received

## The problem

Release 0.3.0 ordered a signal against commands by time. A signal had three times (its trunk's wall clock, the trunk's estimate of the cluster's clock, and its
receipt), and the owner kept flags for whether a clock was verified or unreliable, and a record of how long it had served. Each fix added a case, and eleven known
issues remained. With default settings:

| Steps | Expected | 0.3.0 | Cause |
| --- | --- | --- | --- |
| A trunk is cut off during a sensitive gather. The application starts a plain one, which never reaches the phone. | 16 X | `XXXXXXXXX4556678` | The owner fetched withheld keys that were *dated* within the plain gather. |
| The caller types `1234#` from 0.4 s after a masking. | `1234` | `34` | The margin of 1 s for clock error |
| A trunk is cut off for 70 s. | Bills of 52 s and 2 s | 2 s and 32 s | An estimate was final. |

The first two pull in opposite directions: a wider margin loses more keys, and a narrower one leaks more. No margin is right, because the question is not when a key
was typed, but which prompt the phone had.

## Order: the directive version

Directives already had a version that rises for each leg through joins and splits. A signal now carries the one that its leg had applied when it began, and the
state keeps three versions: the start of the gather, the end of the latest masking, and the latest hold command. The price is a directive at the start and end of a plain gather.

- **A posted signal names a call `sequence`,** since its sender sees no directives. Only the addressed call knows its version base, so that call's owner converts it, and
  the reply that forwards the signal to another shard carries the result. Storing call ids in the leg instead cannot order a call between the stored one and the current one.
- **A conference id with `sequence` is rejected.** A stale sequence of an earlier call, added to the newest call's base, could pass the end of a masking.
- **A masked key without `sequence` counts only toward a sensitive gather.** Counting it as `X` in a plain gather would let a digit that is the terminator reveal itself.

## Time: the trunk converts, not the owner

The first plan was to send a signal's age, and let the owner subtract it from the receipt. That is wrong for a message that waits in a socket: a hangup that is sent
with age 0 to a paused node, and read 40 s later, would be billed 40 s late. Someone must map the trunk's monotonic clock to the cluster's from many samples. The trunk
already did, for masking, so that result is now the only time, and it goes into `occurred_at`. A node of 0.3.0 needs nothing else. The detection of
a fast wall clock and the bounds in the progress request are gone. One bound had to return: the estimate is early by the least delay, so an instant answer could precede its leg's
creation, and 8 of 2,970 bills of the billing example's test were 1-10 ms shorter than the phone's record. A leg's time is now at least that of its first directive.

The estimate keeps each node's highest recent sample, because a delay only lowers one. After the cluster's clock had stepped back, the trunk therefore dated signals in the future for up to 10 s,
which 1 of 2,000 simulation seeds found. A request now carries its node's clock offset, whose change tells a step from a delay.

`SignalTime` was to be deleted, and stays (32 lines). Bills of posted signals use `occurred_at`, and without its shift a sender whose clock is 10 s slow would lose 10 s of
every bill, where it now loses none. Gateways also need it to replay stored events.

A report has one age in place of three, and `SignalProgress` and `LegLiveness` became `Watermarks`. They had kept separate copies of each report under different rules, which
caused the needless estimate of seed 4722. With one watermark an undelivered key can make a bill an estimate, which a correction now makes harmless.

The period of 3 s in which timers wait for retries on the trunk `manual` stays (`ManualRetries`). Without it, `max_duration_ms` fires at the end of an outage, before the retried hangup, and overbills.

## Corrections: replay the action

| Option | Why not |
| --- | --- |
| Store each estimated leg, and finish it from its own late signals | It cannot correct a peer. The agent who was billed 32 s was on a healthy trunk, and ends at the *caller's* hangup. |
| Let late signals find the estimate through the signal path | A leg's location expires after 15 minutes, and a live leg's signals go to its current call, which may be in another shard. |
| Write release rules for corrections | A second copy of `Releases`, `Departures` and the timers |

Chosen: the entry with the hangup stores the call as it was before the action. The owner asks the trunk for the record of each leg that was behind, and runs those signals
and the action's hangups through the call engine in the order of their times. The result is by definition the bill that waiting would have given. If the engine still calls it
an estimate, nothing is published. A trunk therefore keeps the billed signals of each leg even after they are confirmed, about 60 bytes for a finished leg.

At first the replay also kept the engine's caution about a hangup that precedes a join. About 1 in 100 simulation seeds then left a leg with its short estimate, although its end, the join, was known.
The replay now takes the join as a fact.

A filter by `call_ids` forgets a call once that has closed, but must match its correction. The event cannot list all ancestors, because a shard knows only its own. So a matcher
keeps the calls in which it has seen an estimated bill, and a segment's checkpoint keeps their edges for a stream that opens later (`EstimatedCalls`).

A lost leg is billed until its phone hung up or the trunk released it, and not until the switch gave up, since two phones of one trunk can talk through a cut.

## Format 3

`TimedInput` freezes the time rules, because stored events and gateways of 0.3.0 reduce by them. A gather uses one rule for its whole life, chosen by whether it has `start_version`.
The owner's guesses about posted input without a time are replaced by masking it for 60 s.

As a check, each release's engine wrote 195,000 events of random gathers, keys, holds and clock errors, 0.3.0 in formats 2 and 3 and this one in format 3. The reducers of both
releases gave the same state bytes and the same JSON after every event of both sets.

## Reproductions

The first two rows now give 16 X and `1234`. The script of the third was adapted to read `bill.corrected`, and gives 52,287 ms and 1,998 ms. It also expected a key from within the cut, which
has no event, because its call had ended before the trunk returned.
Two older scripts still fail by design: that of signals-4 expects keys in clear that the phone sent while it was masking, and that of J8 reads only `leg.hangup`.

## Cost

`./callswitch bench --workload shift-change --duration 15 --seed 21` on 32 cores, alternately before and after. The workload has no gathers and no estimates, so this measures the unused features.

| | p99, ms | Server cores | Generator cores |
| --- | --- | --- | --- |
| Before | 11.1, 11.7, 11.5 | 3.39, 3.43, 3.40 | 2.22, 2.26, 2.17 |
| After | 11.6, 11.1, 11.2 | 3.28, 3.29, 3.30 | 2.19, 2.19, 2.18 |

The code did not shrink as planned: the call engine, the shard and the trunk client have about 600 more lines. Corrections added about 650, and `TimedInput` keeps 150.

## Other causes

Once the simulation could cut off a trunk for seconds, it found these too:

- A replayed hangup released a peer at a later join before that peer's own signals up to the join had run. The replay now makes it wait, as an owner does.
- A stream that opened between an estimated hangup and the end of its call forgot the call, and missed the correction. A matcher now keeps the calls that it starts with.
- A restarted trunk that first called a leg unknown could get a phone for it from a later directive, and its record then "corrected" the bill. Such a leg's estimate is now final.
- A leg's own signal did not count as its watermark, and a leg whose ring timeout had already fired held back that of its call. Both gave needless estimates.
- An attended transfer billed a dropped leg of its other source past an overdue ring deadline.

From before:

- Seeds 2852 and 2864: a delayed departure marked every later figure of its action as an estimate, including the bill of the leg whose hangup had only fired the overdue timer. The mark now ends with that departure's releases.
- Agents who answered after their caller's delayed hangup stayed connected if a third had left meanwhile, because their answers were compared with that later departure. If the call had dialed all of them
  by the hangup, they are now compared with the hangup.

Seeds 2852, 2864 and 4722 now draw other schedules, so they no longer show their causes. `LateSignalTest` has a test for the first two, and the third has none.
