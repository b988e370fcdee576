# Roles and policies in Raft

## The problem

Raft was one object in 13 files. `Election`, `Follower` and `Leader` reached each other through public fields of `Replica` 83 times. The first two
existed in every role, so state of one role leaked into the next. `Replicator` had 20 mutable fields, and was a relay when its `leader` was null.
Pacing, relays and the rules for slow nodes were branches inside the protocol, and the next work replaces all three.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Roles | `Leaderless`, `Follower`, `Leader`, `Closed` | Kafka's separate unattached, prospective and candidate roles. Here a candidate that starts a new pre-vote still counts the late votes of its term, which lets an election complete on slow disks. Three roles would have to pass both ballots, the timer and the backoff to each other. |
| Effects | A completed sync is an input (`CompletedSync`). Messages still go straight to the outbox. | etcd's returned effects. The outbox and the WAL's batch already are the buffers that a caller would fill from them, so a second list per step adds allocation and decides nothing. |
| Relays | `AppendSender` and `FollowerProgress` serve both the leader's `Replicator` and `AppendRelay` | A flag in `Replicator` |
| Votes | `Voter`, outside the roles | Inside `Leaderless`. A follower can be asked for a vote in its own term, and a vote's sync can complete in a later role. |

## How the behavior was compared

Giving each role its own state removed four accidents:

- The count of failed campaigns survived a whole term as a follower, and lengthened the next backoff.
- A refused pre-vote survived a change of term, and was refused a second time.
- The countdown to the next leader query survived a change of role.
- A leader flushed after every message, also one that changed nothing.

Those four were patched into a copy of the old code. Both versions then ran 100 seeds of the replication simulation and 25 of the whole-node
simulation, and all 125 trace hashes were equal. The new invariant checks failed in none of them.
