# Release, queue stays, masking and numbers

## Problem

In 0.1.0 a dialed agent outlived the caller, an answered caller counted as abandoned, a sensitive gather's timeout unmasked the remaining
digits, and a transfer of an outbound call showed the company's number. The reference model agreed with the first and ignored the others,
and the checker had no rule for any. A gateway derives state from events, so every fix had to leave the state of 0.1.0's events as it was:
each new effect is driven by a new field of the event.

## Release

| Option | Result |
| --- | --- |
| Give a call the bridge's policy at its first `dial` | Rejected: a busy agent would release the caller, and a ring group would survive the caller, since more than one leg remains |
| Store the caller's leg id in each dialed leg, and release it with that leg | Rejected: a customer and a specialist whom an agent dialed would be cut off when the agent leaves |
| **Mark dialed legs, and judge the parties that remain** | Covers ring groups, three-way calls, monitors and what a blind transfer leaves behind |

The opt-out is a leg option. An option of the call would belong to `incoming`, which a trunk may send instead of the application.
A leg that 0.1.0 dialed has no mark and stays, as its application expects. The dropped legs of an attended transfer release nobody.

One sibling turned up: `keep_on_failure` took an unanswered *inbound* caller's hangup for a failed target, and kept the agent ringing.

## Queue stays

Closing a stay at the answer would give a later `dequeue` no result event, or a stay two closing events. So the answer only sets
`answered_at`, and the stay stays open. The stay names its leg, because after a join nothing else tells who waits. That also fixed two
siblings: a join closed a waiting stay if the other call merely had another queue label, and a split gave it to the wrong target.

A stay that 0.1.0 had already bridged has no `answered_at`, and still closes as abandoned unless it is dequeued.

## Masking

A timed-out sensitive gather moves to the leg's `masking`, where it keeps counting. Keeping the gather open instead would have withheld the
`gather.finished` that applications wait for. The sibling was a join of two recorded calls, in which the addressed call's running recording
replaced the other's paused one.

Masking follows the order in which the owner applies signals, not `occurred_at`: a trunk's wrong clock would otherwise mask a later menu.
A signal that arrives after the application ended masking is therefore saved as the trunk sent it, which for `0`-`9` is already `X`.

## Numbers

Deriving `caller` when rendering would have changed 0.1.0's stored events, so it is stored. A bridge of two outbound calls with no agent keeps
`from`, since either party may be an employee whose number must not be presented. Numbers lose their separators, but get no country code:
that needs a dial plan.

## Filters

A call enters or leaves a filter without a join or split in three ways: `enqueue`, `dial` and an agent's hangup. Only the last was complete.
A new event type for the departure would have changed sequences and event counts, so `call.enqueued` matches both queues and carries the
context. The same field fixes a join's `call.dequeued`, which named the displaced queue and so left a gap in the stream of the call's own.
`SnapshotAndStreamTest` compares whole JSON documents after every event, for all 16 combinations of the four fields.
