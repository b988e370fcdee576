# Slow, hung and failing handlers

## Problem

A parallel consumer kept every event from its oldest unhandled one on, and stopped reading at 2 MiB (Java) or 8,192 events (TypeScript). At 25,000 events/s
that is 0.15 to 0.3 s, so one handler call of 1 s stopped all calls. With one such call in 10,000, a consumer of a real cluster handled 9,000 events/s.

A handler that never returned stopped its subscription for good. Its SDK kept sending keepalives, so it kept its partitions, and all of them showed a wait
for another. One that always threw could be passed only by a seek of every partition, which repeated the others' events.

## What a consumer keeps

| Option | Result |
| --- | --- |
| A larger window of events | Not built. A call of 30 s needs 460 MB. |
| Acknowledge every handled call at once | TypeScript did that. The gateway searches the store for each call, and pauses the stream at 32,768 such events, which is 1.3 s. |
| **Keep only unhandled events, and one position for each call that is ahead** | Memory follows the calls, and not the time. |

The cursor stays before the slow event, so a crash repeats more than it did. A stop must repeat nothing, but a partition can have only 65,536 events acknowledged
above its cursor. So a stop first handles the pending events that have more than 32,768 after them.

Each SDK read 25,000 events/s of 40,000 calls from a local mock of a stream, with no acknowledgments. It ran 1,024 handlers of 5-20 ms on three cores of a busy
machine. These are handled events a second over 8 s, in alternating runs.

| One call in 10,000 takes | Java 0.3.0 | Java | TypeScript 0.3.0 | TypeScript |
| --- | --- | --- | --- | --- |
| 1 s | 16,011; 19,637; 11,889 | 25,000; 25,005; 25,007 | 16,789; 16,612; 15,087 | 25,001; 25,008; 25,008 |
| Longer than the run | | 24,981, in a heap of 128 MB | | 25,047, in 156 MB of resident memory |

## Timeouts and failures

- There is no default timeout. Any value would stop a consumer that works today, and no value suits both a cache update and a batch upload.
- A timeout abandons its call, because a thread in a socket read ignores an interrupt. Waiting for it would have made the timeout useless in the case that it is for.
  The price is that an abandoned call can overlap its retry.
- The time in the executor's queue does not count, or a small pool would send untried events to the dead letter handler. A stop ends that wait, since hung calls can
  occupy every thread.
- A serial Java consumer handles all pending events in one task of its executor. That stays so with a timeout: the task notes each call's start, and one timer checks it.
- The only way to skip an event is a callback that the application supplies, and that returns. A flag to skip would lose events with nothing but a log line.

## Finding the hung instance

The SDKs could report their oldest running call, but then each SDK and each plain HTTP consumer would need that logic. The gateway already knows that it has sent the event after the cursor, and
that the cursor has not moved. It checks that every 5 s, and reports `stalled` in place of `awaited_partition`, so the waits no longer form a cycle.
