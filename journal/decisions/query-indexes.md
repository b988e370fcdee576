# Queries whose cost grew with the calls or with retention

## Snapshots of one agent

Each one tested a Bloom filter in every live call, so a cluster with 400,000 calls served 43 a second.

`AgentQueueIndex` maps the hash of an agent id or a queue to its calls. It is built at the first such query, so a gateway that only writes checkpoints pays nothing, and
the checkpoints keep their format. That first query took about 2 s with 400,000 calls, on a cold path. An index by interaction was left out, since it needs a set for each call.

The next limit was the four running snapshots of an application, because each waits for a replay of the latest events. Snapshots of one agent now have their own
queue, in which 128 share a replay. The index was not measured without that change.

With 400,000 calls and three gateways on 12 cores, one Java client got 4,900 a second when it offered 5,000, and 4,000-9,200 when it offered 10,000-30,000, in one run.
The three delivery threads together used up to 1.1 cores, so the client probably used one gateway. It has 128 connections to a node, and each request waits for a commit of the feed and for a replay.

In a second run, nine clients of nine applications got 5,000 a second with a p99 of 20-28 ms, and 19,950 of 20,000 with one of 236-362 ms. Each delivery thread then used 0.7 cores.

## The journal of an old call

The search opened every newer segment, on the thread that stores events: 28 µs each, or 260 µs uncached, and a day has 1,280.

| Option | Judgment |
| --- | --- |
| Search in steps, or on another thread | It stops blocking the writes, but a request still takes up to a third of a second. |
| Each shard's range of call numbers in a segment | One long call widens the ranges of all later segments. |
| **A Bloom filter in each segment's summary** | 13 bits a call, and about one false match in a hundred. It also serves acknowledgments by call. |

A test with 200 segments counts the opened files; the gain was not timed. The search still probes one filter for each segment, and segments of earlier releases have none.

## Not built: a new replica that serves before it has copied old segments

A replica with a gap appends no entry, and copies from the oldest segment on. For a day of events that takes about 11 minutes, by extrapolation. Two designs were considered.

- **A window in memory** lets a learner follow the log while it copies. But it could serve no snapshot, lineage filter, acknowledgment by call or stream that is seconds behind,
  and a connected consumer cannot take its acknowledgments elsewhere.
- **Backfill** starts the run at the source's latest checkpoint, which is at most 8 GiB behind, and copies the older segments into a second directory. When they are complete, it moves them
  in and recovers the run. Until then, reads below the run fail as unavailable, the history index waits, and the replica is not promoted, so `FeedStateMachine`'s argument holds. A restart
  can fall back to today's copy, through `lacksOldestEvents`. It needs a second `EventCopier`, and care with retention, generations and the disk budget.

Backfill is the one to build.
