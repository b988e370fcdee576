# Changing a subscription

## Problem

One more queue in a filter, or more partitions, needed a deletion and a new subscription. That lost or repeated the events between the cursors and the new start.

## Options

The rejected ones were not built.

| Option | Result |
| --- | --- |
| Apply the new definition from the cursor | A stream is ahead of its cursor, so which events it gets depends on timing. A narrower filter drops events that were owed, and a wider one makes stored offsets conflict. |
| Start the new partitions at the lowest old cursor | Repeats what the other partitions had acknowledged. |
| Keep a history of definitions by offset | Needs no pause. But every matcher, scanner and cursor check would switch in mid-stream, and a moved call needs a barrier between its old and new partition. |
| **Stop every stream at the feed's end, and switch once all cursors are there** | A stream has one definition for life, and nothing else learns of changes. It costs a pause, and the slowest partition delays the others. |

The gateway validates a stored offset by looking for a matching event between it and the cursor. Under the new definition that finds events which the partition never had.
`unmatched_event_count` could not cover them, since a later acknowledgment resets it. So the state has `definition_offset`.

Partitions that remain keep their epochs and holders. Raising the epochs, as a seek does, would have stopped every consumer that is not a standby.

## Measured

Three Java consumers with a parallelism of 64 followed 30 random changes between 1 and 8 causal partitions, at 2,500 events/s on three cores of a busy machine. Of 178,541 events, none was lost,
repeated or out of order. A change was pending for 58-452 ms. The oldest event at a handler was at most 926 ms old, except for 2 s in the first change, while the JVMs warmed up.
