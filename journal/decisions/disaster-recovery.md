# Recovering a group that has lost its majority

**Problem.** Forcing one survivor to be the only voter restarts a Raft group, but the rest of the system remembers what
the survivor has forgotten. A shard would reuse indexes, call ids and sequences that the feed has taken, and presume abort
for a join that consumers have seen. The feed would reuse offsets, and silently skip what the shards have compacted.

## Where it runs

| Option | Result |
| --- | --- |
| Edit a stopped survivor's disk (the first implementation) | The operator must compare every node's logs by hand. Nothing fences two old voters that return, and a learner that is ahead stops for good. |
| Stop the cluster, gather all directories and write a new genesis | One consistent cut, but one lost shard stops every call, and event stores must be copied |
| Online, through any node (chosen) | The plan is computed from all nodes' reports, and other groups keep serving |

The controller may be the lost group, so the decision cannot go through its log. A majority of the switch nodes reserves
a generation number instead, and heartbeats spread the result. A node serves only while it hears such a majority, so an
old voter learns that it is superseded from the same heartbeat that would bring it online.

## Which entries survive

The first implementation kept the seed's uncommitted tail, since its last entries were usually confirmed. But a deposed
leader's tail can hold a join that its successor presumed aborted, whose other source went on and hung up. Publishing
it would duplicate legs. So the seed keeps only what it knows to be committed, and under load it is typically one entry behind the feed.

## What happens to live calls

| Option | Result |
| --- | --- |
| End every call of the shard | Safe, but in a three-node cluster that is every call |
| Continue from the feed's state | The outcomes of the lost entries are gone, so a retry would run twice |
| Keep a call only if the seed and the feed agree on it (chosen) | On separate machines, 89 actions failed among 8,000 live calls |

Agreement means something only after the feed has taken every shard's log, because a join in another shard may have
superseded the call. Hence the two rounds (mark, then barrier) before each repair. The same pass resolves in-doubt
locks, and finds calls that a lost join superseded in healthy shards.

## Offsets

| Option | Result |
| --- | --- |
| Continue at the seed's end | A consumer that is ahead skips events silently; a stream with no subscription cannot be told from a new one |
| Jump, and raise the retention floor | Discards a day of intact events that slow consumers still need |
| Jump, with a hole in the event store | Every reader and the copy protocol must handle holes |
| Move all retained events by a constant (chosen) | The store is unchanged. Old offsets up to the seed's end are translated; later ones fall below the floor. |

## What testing found

- The leader truncated a recovering shard again on every tick after clearing that mark, so no repair was ever sent.
- Second hangups: call X went through a lost join into C, and C through a surviving join into D. X looked live and was
  ended, although D held its legs. The feed now records the legs of each join that it releases without a source.
- A trunk released a leg that a lost join had moved, while the source call continued. It now reports a finished leg as
  unknown, and an owner asks the trunk about a call whose in-doubt lock it aborts (seed 153).
- 10 of 1,600 runs delivered D before X, since nothing links the two once C is lost. That is now a stated limit, and the
  test orders a leg's calls by directive version.
- Under real load, the checker found a retried `unhold` that was answered 409 although it had taken effect, and a retried
  creation that ran twice. The random test never retried. Both now get 410, the creation only if its id is a UUIDv7.

Before that last fix, seeds 1 to 800 of each of the four scenarios in `RandomRecoveryTest` passed.
