# Trunk clocks in bills

## Problem

Bills used a signal's `occurred_at` unchanged, so that a hangup which waits out an outage is not billed for the outage. An `answer`
dated 2001 therefore gave a leg of 431 ms a `talk_ms` of 26 years. For a while the manual only told operators to synchronize clocks.

## Options

The table is worked out for a leg that is answered after 5 s and talks for 600 s. Only the last option was built.

| Option | Clock right, hangup delayed 90 s | Clock 26 years behind | Clock 300 s behind |
| --- | --- | --- | --- |
| `occurred_at` unchanged | 600 s | 600 s, or 26 years if a command ends the leg | 600 s, or 900 s if a command ends it |
| The time of receipt | 690 s | 600 s | 600 s |
| Clamp between creation and receipt | 600 s | 0 s | 305 s |
| Replace an impossible time by the receipt | 600 s | 600 s | 300 s: the hangup looks delayed |
| The same, and shift the leg's later signals equally | 600 s | 600 s | 600 s |

Clamping was the obvious fix, and it is worse than no fix for the commonest error, a constant offset.

## Decision

`SignalTime` implements the last row. The correction is kept in the leg, so it follows the leg through joins and failovers, and a gateway
derives it from the events. A leg grows by 10 bytes, and by 10 more once it has a correction. Speech and digits are not billed, and skip it.

- Without a tolerance, a `ringing` from a clock 50 ms behind would be impossible, and if an outage delayed it, the whole outage would
  become the correction. So errors of up to 1 s cause none.
- The rule makes the owner's clock the reference, which is the [median of the nodes' clocks](cluster-time.md).
  When the receipt precedes the leg's last billed time, that clock is the one that
  jumped, and the trunk's time stands.
- `hold_ms` could exceed `talk_ms` with correct clocks too, when commands held a leg whose hangup was delayed. It is now limited.

A backward jump that stays after the previous signal cannot be told from a delay. That would need the time of each transmission in
the signal, which the HTTP API does not have.

The checker computes the same times from the public events. In one experiment, the simulated trunk's clock changed every 0.7 s among seven
errors of up to 27 hours each way, and the checker agreed with every bill in 40 seeds.
