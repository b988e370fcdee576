# The call model

## Problem

An owner validates against state that is ahead of the committed log, followers must be warm, snapshots must not pause
calls, and gateways need the live calls at an exact offset. A call may have 250 legs and 32 KiB of attributes.

## How a replica gets the state

| Option | For | Against |
| --- | --- | --- |
| Log the whole state with each entry | Trivial followers | Up to 60 KiB for a `mute` |
| Log the command and run it again on followers | Smallest entries | Events must be stored anyway for the feed, and any change of the logic makes replicas of two versions diverge |
| **Derive the state from the events** | Entries hold nothing else; gateways use the same reducer | A call's first event must carry its whole state |

The last cost was already due, since an agent's screen-pop needs the legs and attributes on exactly those events. It also
makes a join independent of its ancestry: the target never reads its sources. The owner changes state only by applying the
events that it has just created, so it cannot disagree with a follower. The one change with no event is a signal that
uses up its number without effect.

The state is an immutable protobuf message. That gives the codec for free, a proposed state shares its legs and attributes
with the applied one, and a snapshot is a copy of references.

Shards later changed to encoded states and patches; see `switch-cpu.md`.

A directive's version is the call's base plus its sequence. A counter in each leg would have meant rewriting 250 legs when
a recording starts.

## Cost

CPU time on one thread of a busy 8-core machine, with 150 bytes of `user_data`; best and worst of five rounds of 400,000,
warm-up included.

| Step | ns |
| --- | --- |
| Parse a `mute` command | 1,019-2,085 |
| Fingerprint it | 261-539 |
| Run it on the owner | 431-2,881 |
| Apply its event on a follower | 216-225 |
| Render its event (260 bytes encoded, 447 as JSON) | 964-1,801 |
| Render `call.created` (786 bytes) | 1,898-3,227 |

At 250,000 events/s, rendering takes about a third of a core per gateway, so Jackson's generator stays, rather than a
hand-written encoder.

## Choices that the API left open

- `queue` at creation is a label and starts no stay. Otherwise a call would have a `call.dequeued` with no `call.enqueued`.
- A join does not unhold or dequeue. It would hide state changes inside another command.
- A dialed leg does not release its peer, so a router can try several agents in one call.
- When two recordings or queue stays meet in a join, the target closes the loser, because a source emits nothing afterwards.
- Of two maximum durations, the earlier survives a join, so that neither fires late.

The comparison with the reference model (300 seeds of 300 actions) found one difference, and it was the model's: it kept a
leg's role after `leave_conference`. The manual had not stated the rule, and now does.
