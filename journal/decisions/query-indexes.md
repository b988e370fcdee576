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

## A new replica that serves before it has copied old segments

A replica with a gap appended no entry, and copied from the oldest segment on. For a day of events that takes about 11 minutes, by extrapolation.

| Option | Judgment |
| --- | --- |
| A window in memory | It could serve no snapshot, lineage filter, acknowledgment by call or stream that is seconds behind. |
| Backfill into a second directory | The files have to move in at the end, in an order that survives a crash. |
| **Backfill in the same directory** | On the disk it is a run with a gap, which every release already repairs. So it needs no marker, and any recovery of the run falls back to the blocking copy. |

The replica begins at its source's latest checkpoint of live calls. A backfilling replica must never answer a copy with its first checkpoint, which would tell the requester that the earlier
events have expired; that check is on the worker, since a request can be queued before the backfill starts.

It does not vote until the end. Its vote would lose nothing by itself, but a later change of members could then leave the old events on a minority. `/readyz` waits too, so that a rolling
replacement does not wipe the next node. With checkpoints every two segments, 82 of 400 simulation seeds had a backfill, and all 400 passed. The time to the first stream was not measured.

## The replay of one call

A lagging group whose filters all name calls asks the index for their next block. The index lacked two kinds of events that such a filter matches: a split under its targets, and a
correction under the call of its hangup. New segments have both, and say so in their summary; older ones are read whole. A test counts fewer than 10 pages for 20,000 events; the gain was not timed.

## Reads beside writes

At 250,000 events/s on separate machines, the store's one worker was 65-90% busy, and a lagging unfiltered stream got 110,000-200,000 events/s. Decompressing and concatenating its blocks was 37% of that worker.
Three readers now do it, from a file that the worker opens, and nothing is concatenated. Finding each block's highest time was another 8%, and now reads only the field after an event's type.
In a later run on 16 such gateways, with other changes too, delivery added 4 ms to the feed's latency.
