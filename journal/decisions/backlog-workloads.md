# Measuring backlogs in checked runs

## Problem

The limits of catch-up, of connection storms and of slow handlers came from programs that only measured time. A redesign of delivery needed them as checked workloads.

## When a stream is live

| Definition | Result |
| --- | --- |
| Its offset has reached the head | A desktop has three events a second and a heartbeat each second, so the error is half of the goal of 2 s. It remains only as the signal to start the next fault. |
| The last delivery that was 1 s late | Too early, by the time in which the last second of a backlog drains |
| The last delivery that was 200 ms late | One unrelated pause, ten seconds later, would count. |
| **The last that was 1 s late, extended while deliveries that are 200 ms late follow within a second** | `catch_up_ms`. It also covers the opening of the last stream. |

The figure ends at the next fault, so a backlog that lasts longer gives a lower bound.

## 14,000 streams and 20,000 file descriptors

The desktops and the storm together are 21,300 streams. A second process would need the first one's faults and clock, and would check every event again.
So `backlog` stops its 7,000 desktops before the 14,000 connect, and the live streams of that fault are the 300 others. The first reproduction of the limit had the same 14,300.
Late groups run on their own threads, or the generator's work on the storm would count as the live streams' latency.

## Checking parallel handlers

The rules about streams need offset order, which a parallel handler does not have. `ParallelRecorder` sorts the finished calls, and releases them when the SDK claims
progress, by an acknowledgment or at a heartbeat. So an acknowledgment that passes an unhandled event is an omission. Each call also takes a number at its start and at its end from one counter of
the subscription, and must start after all its ancestors have ended. That depends on nothing in the SDK's dispatcher.

One false alarm showed under load. A stream reconnects after the events that it has *received*, and those may still wait for a handler whose lease has ended. The checker took that
offset for progress, and reported the waiting events as omitted and then as repeated. `recordResumption` no longer advances the position.
