# Webhooks

A relay that was a plain consumer kept the order, but three kills repeated 577 of 7,500 events, and one call that the receiver always refused stopped all others.

## Where a failing call waits

| Option | Verdict |
| --- | --- |
| In its handler, with the SDK's retries | The cursor stays before it, so a crash repeats minutes of events, and retention waits for one call. |
| In the cluster, as acknowledgments by call | They are bounded by 65,536 events above the cursor, which is under 3 s at the peak. |
| In files | Several instances and a redrive need locks and atomic updates, which a database already has. |
| **In SQLite or PostgreSQL, from its first failure** | Chosen. One table serves retries, set-aside calls and redrives, which differ only in `due_ms`. |

A successor may be in another instance's partition, so each join asks the database about its sources. The subscription always includes joins and splits for that reason.
Instances with different databases would break this silently, so the subscription's name has the database's id.

Each delivered offset is also written there, in one row for each transaction, before its call's next event starts. A crash therefore repeats at most `concurrency` events.

## An outage or a refused event

The status code does not tell them apart, because a CRM answers 500 to both. So an attempt counts toward `max_attempts` only if the receiver has accepted another event
since the previous one. A limit on the retrying calls was the first design for outages. It was dropped before it ran: that many refused calls would stop the stream, so that no
success could ever count them out. The breaker now counts only first attempts.

## The HTTP client

`tools/webhooks/bench 0.3`, which offers 7,500 events/s, on a busy machine:

| Client | Events/s | Age at the receiver, p50 / p99 |
| --- | --- | --- |
| The JDK's `HttpClient`, two runs | 1,800 to 2,600 | Over 30 s, and rising |
| Apache HttpClient 5 on virtual threads, one run | All | 5-17 / 71-117 ms |

With 2,048 connections, 70% of the JDK client's samples were in `ConnectionPool.ExpiryList`, a linked list that every request scans twice.

At the full 25,000 events/s on 32 quiet cores, three runs kept up with a p99 of 71-73 ms. The sender's 475 CPU seconds are about 300 µs an event, start included, which was not profiled further.
