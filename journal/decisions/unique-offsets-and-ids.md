# Offsets and ids that no other cluster or restore has used

**Problem.** Every cluster counted offsets and call numbers from 1. A cursor of 120 from a deleted cluster resumed on a new one and
skipped 120 events. Restored copies of all data directories did the same, and billing skipped 237 bills: the witness check needs a
peer that is newer than the disk, and there was none.

## Where uniqueness comes from

| Option | Result |
| --- | --- |
| A cluster id beside the offset | A stock `EventSource`, and every application that stores one integer, would not send it |
| A random base | No order between clusters, so an old cursor gets 400 or 410 by chance |
| Fixed ranges for each generation (release 0.1.0) | Two restores of one backup choose the same generation |
| The time of `init` | One set of initialized directories can be deployed twice |
| The time at which the first leader starts, stored in the log (chosen) | Needs a roughly right clock |

The first formula was the greater of the time and the highest known value plus a margin. In a cluster that is younger than the margin,
two restores of one backup then get the same base. So the margin applies only if the clock is provably wrong, and has a random part.
A recovery moves the retained events above the base, which puts the end ahead of the clock. That lead is stored and added to the next base.

One overlap remains. Two restores of one backup, closer than one microsecond for each retained event, overlap in the moved events.
An old cursor then replays events, and skips none. Leaving the retained events at their offsets would avoid it, but every reader would have to handle holes.

Call numbers have 46 bits, so their clock ticks every 100 microseconds, and an id has 9 digits. A tick of 1 ms saves a digit, but one
shard can exceed 1,000 calls per second. The creation table stores 31 bits of a call number, for which release 0.1.0 skipped multiples
of 2^31. That is 2.5 days of this clock, so the table now stores the call's ordinal, whose low bits equal the old ones.

A recovered shard can give a lost event's sequence to another event, so its CloudEvents ids also have the event's time. The offset
would change when the feed publishes an event again, and the epoch repeats in two restores. New generations start at 801, above all
of release 0.1.0, so the ids of its events do not change. `source` stays the same, since consumers may filter on it.

## Recognizing a copy

| Option | Result |
| --- | --- |
| The path or the host name | A restore has the same |
| The change time of a file | `chown` of a volume changes it |
| The inode number of `identity` | A restore can reuse the number, and `rsync` skips the unchanged file |
| An empty file named after its own inode number and creation time, renewed every minute (chosen) | Also finds a backup that is written over the directory |

A copy opens no replica until its groups have leaders, so Raft needs no new state and a rolling move needs no operator. Copies of a
running cluster have different ages, and each later one is a witness against the earlier ones. Quarantine would discard most seeds, so
evidence between two copies only refuses `--moved`.

After a restore the feed is as old as the shards, so their agreement says nothing about a call. A call that continued would give a
billed leg's id to its next leg. Every live call therefore ends. After a forced recovery no old offset is translated, because the
rolled-back cluster may already have assigned it again, if only to `trunk_lost` hangups.

The recovery's report collector was never given ticks, so one lost report blocked `recover` on that node for good. It now times out.

On real processes, a stock `EventSource` with the last offset of a deleted cluster (120 events) got 410 from a new one (240 events),
and closed. In `billing.test.ts`, billing stopped with `cursor_expired` after a restore of six directories, and then had each of 70 legs once.

## The audit's 410 for an intact call

`recovery.test.ts` killed the future seed a few requests after the last command of the call that it expected to survive. A reply
shows only that a majority holds the entry. A follower of an idle group learns of the commit later, and saves it at a tick of 100 ms.
In the simulation, a seed that was killed 0 to 120 ms after the reply lacked the commit, and one killed after 300 ms had it. A seed
[keeps only what it knows to be committed](disaster-recovery.md), so the recovery ended the call, and the retry got the documented 410.
`RecoveryTest.keepsCallOnlyIfSeedHadSavedItsCommit` shows both outcomes. Confirming a command only after all three
replicas have saved its commit would stop every call when one node fails. So the test was wrong. It now waits until the replicas
are idle, and has the same assertions.
