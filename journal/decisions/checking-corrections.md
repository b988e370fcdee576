# Checking versions and corrected bills

**Problem.** The checker's rules for gathers, masking and holds allowed a second of error in each direction, because the switch ordered signals by time.
They passed a run that saved card digits in clear after a cut. Corrections added a rule that relates several legs, which the checker's stages had never needed.

The rules were first written from [the manual](../../docs/applications/delayed-signals.md) alone. The switch's code was read only to classify failing seeds.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which keys must count or be masked? | Record each signal's `applied_version`, and derive each event's version from the sequences of joins and splits. That is exact, with no tolerance. | Trusting `gather_id`, which checks the switch against itself. It is used only when a signal is unrecorded. |
| Is a correction exact? | Require an upper bound from the phones' records, and equality with some cause of its `reason` | Replaying the release rules, which would copy the switch's logic and its mistakes |
| Is one missing? | Required if the phone's record exists and no trunk has restarted, except in the manual's final cases | Requiring it only for `trunk_lost`, which would miss every released leg |

## Wrong guesses

- The first 300 seeds passed, but only 3 had a correction: faults were shorter than the 3.5 s wait. With a new fault that cuts the trunk for 3 to 9 s, 45 of 600 had one, and 25 failed.
- Most failures were the checker's. A leg can end before an `answer` command, a release is capped by `max_duration_ms`, a phone's signals after its own hangup do not count,
  and a trunk that learns of a leg only from its release has no record.
- Those of the switch were a needless estimate after a hold signal without effect, an estimate that was stored nowhere, and a correction that a filtered stream missed.
- Two seeds with sites showed a node that started just before a one-way cut toward its trunk. It had no report yet, took the heartbeats as proof of the link, and never fired a timer.

## What it does not check

No event shows a ring deadline, so a correction with `ring_timeout`, or with `peer_hangup` after an unanswered peer, has only an upper bound. So has one for a leg that a join or split ended.
After any restart of a trunk, a missing correction only counts as unverified. The audit has no phone records, so it checks only a correction's order, labels and arithmetic.
