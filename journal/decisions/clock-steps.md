# When all clocks are wrong

## Problem

A new owner adopted the median wall clock, and the replicated clock never decreased. With all clocks 30 days ahead for 10 s during one
restart, the re-elected shards forgot every creation id, so a retry with another id format created a second call. They also answered 410
to each new UUIDv7 for the next 29 days.

| Option | Result |
| --- | --- |
| Count only elapsed time | The clock lags after every shutdown, but a recovery compares it with the times in UUIDv7s |
| Catch up gradually | While it catches up, every lifetime is shorter than documented |
| **Follow the clocks in both directions, and suspend expiry after a step** | Nothing is lost unless the clocks stay wrong for longer than the suspension |

A step is a difference of 20 minutes from the elapsed time. That is more than the longest silence of a log that has closed calls, so
an ordinary election does not prolong their lifetime. Creation ids are suspended for a quarter of their lifetime. With a whole lifetime,
a cluster that is shut down every night would never forget one.

The 410 now follows a stored cutoff, not the clock minus the lifetime. A longer lifetime therefore cannot run a forgotten id again.
Lifetimes are in the log, and buckets are keyed by their end time, so a changed lifetime moves no stored id.

The first version failed its test with clocks 30 days *behind*. Ids without a time were filed under the wrong date, and expired as soon as
the suspension ended. During a suspension, an id is now retained from the later of the clocks before and after the step.

## Future-dated ids

A UUIDv7 is retained from its own time, so one dated in the year 3000 was stored for good. Treating it as an id without a time would let
a late retry run again. A creation whose id is more than one lifetime ahead is rejected instead.
