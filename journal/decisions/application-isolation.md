# Isolating applications on a gateway

## The problem

Every limit of a gateway counted requests, and counted them for the whole gateway. With legal requests, one application could crash
it (250 journal pages of 60 MB), stall delivery for 21 s (64 lists of 1,000 large filters), keep it rendering for over a minute (300
snapshots) or lock others out (2,048 replays). Acknowledging every millisecond on 7,000 WebSockets stopped delivery for good.

## The building blocks

| Class | Rule |
| --- | --- |
| `FairQueue` | Applications take turns |
| `SharedBudget` | An application may take more only while it holds less than is free |
| `ConcurrencyLimiter` | Each application has only a few tasks in a shared worker's queue |

Fixed shares were rejected without a measurement: they need the number of applications, and two large ones would still leave a third nothing.

## Responses

Pages end at a size. A result counts against a budget until its last part is written. The first design refused at once past the budget.
But 300 snapshots that arrive within a second form many results, so most would have got 429. Requests now wait, for at most 15 s, and
equal waiting requests merge. A request may also take an existing result whose read began at or after its own barrier offset, which
keeps it linearizable. Rendering a snapshot whole, once, was rejected because 50,000 calls of 32 KiB are 1.6 GB. Responses share a
cache of 32 MiB of parts instead, and a thread writes at most 1 MiB of them per cycle.

`GET /v1/calls/{id}` was a sibling. The router's budget counts a request's bytes, and a read has almost none. 640 concurrent reads of a
call with 200 legs delayed another application's event by 3,475 ms, and by 287 ms with 16 reads running per application.

## Catch-up

A limit per application admits the other application's stream, but it then waited behind 2,048 readers for each page. With turns by
application, a simulated test still gave the replays 11.7 events for each of the other reader's. The cause was the single priority
reader, which always belonged to the larger application. Each application now has one.

## Acknowledgments

- A subscription has one save running. That alone leaves 7,000 operations in every commit, so saves also have a rate limit.
- One reply per merged save would be cheaper, but a client that acknowledges by call can only match replies by counting them. Every
  acknowledgment keeps its reply, as a copy of one rendered frame.
- A merged save that fails is bisected, so that an invalid acknowledgment fails alone.
- An index of sent events in each stream would avoid the store, but would cost the live path, and would not serve an acknowledgment
  that is posted to another gateway. The search instead starts at the cursor's block (it had read each call's blocks from the start of
  the segment), applies the filter, and runs in steps of 64 blocks. The simulation found that retention can delete a call's later
  events between two steps, which made a valid sequence look unreached.
- Applying the filter was not enough: 70,000 *matching* events between excluded ones also passed the limit above the cursor, although the
  cursor was about to pass them. The new cursor is now found before the save.

Parsing is the remaining cost of a flood. The first throttle paused a socket *after* a read that exceeded the rate. When 560 sockets began
to flood together, each still had one read, all in one cycle: another application's events waited 1,015 and 1,948 ms. A socket that has
closed is also read to its end, paused or not. The throttle now holds a read undecoded until its turn, and charges the greater of its size
and three times the time that it took. Its first version also charged the dropped reads of closed sockets, which kept the
same application's next consumer waiting for more than 9 s. It also held all that Netty read from a reset socket: when 7,000 flooding
clients disconnected together, that took 1 GB and delayed events by 1,682 ms. Such a socket is now closed at its first further read.

## Truncated journals

Sequences have no gaps, so a page is truncated exactly if it has fewer events than its last sequence minus `after_sequence`. A join names
its source's last sequence, which covers a call of which only the join is retained. If the feed has nothing of a call that its owner
knows, the events have either expired or not arrived. The live calls would decide that, but take seconds to load and omit ended calls.
The gateway waits 500 ms instead, and then reports the page as truncated, which is true for either cause.
