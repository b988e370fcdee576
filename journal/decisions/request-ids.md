# Storing request ids

## Problem

At peak the cluster holds about 15 million command outcomes and tens of millions of creation ids, three times each. A
switch node should stay under 256 MiB, a snapshot must not pause calls, and a join must not cost more for a long ancestry.

## Outcomes

| Option | Result |
| --- | --- |
| A map of strings to response objects | Not built: an estimated 200 bytes or more each, so 375 MB on each of 24 nodes |
| Shard-wide chunks by time | Not built: an outcome lives as long as its call, so chunks would need rewriting, and each new command would search all of them |
| **One append-only byte array per call** | 20 bytes for a plain success. It expires with its call, and a snapshot shares the array |

A search scans up to 4 KiB. Beyond that the owner builds a hash index; followers never search, so they have none.

Creation ids do expire by time, so they are in hourly buckets of 16-byte entries. The response is derived from the call
number. A UUIDv7 cannot be in a bucket before its own time, so a new one costs one lookup where other formats cost 25.

## Inheritance

| Option | Result |
| --- | --- |
| Copy the sources' outcomes at each join | Not built: quadratic in a conference |
| One table for a whole lineage | Wrong: the two targets of a split would see each other's ids |
| **Parent pointers** | A join copies nothing inside a shard, but a lookup walks the ancestors |

To remove that walk, an owner that meets a lineage of more than 8 calls builds one hash set of its closed calls' recent
successes. A new command misses the set and visits no ancestor.

Across shards the other source's last 15 minutes have to travel. A party that moved 200 times between two conferences of
different shards added 6,052 bytes to one shard per move over the last 100 moves. Removing from a large import what the
addressed call already inherits brings that under 300 bytes. The message still carries the whole set, up to a cap.

## The replicated clock

The maximum of the owners' wall clocks never decreases, but one forward jump of a day would expire every id, and reject
each new UUIDv7 until the real time caught up. The clock is therefore also bounded by the wall clock at the node's start
plus the monotonic time since. A purely monotonic clock was not chosen: it would lag for ever after each full shutdown.
That still trusted one clock; [cluster-time.md](cluster-time.md) has its replacement.

## Measurements

One thread, 64 shards, 13,312 live calls chosen uniformly, batches of 64, a log in memory and no network. The figures
are thread CPU time in two consecutive warm rounds, on an overloaded machine, without the collector's time.

| Action | Owner, with routing | Follower | Entry |
| --- | --- | --- | --- |
| `originate` | 5.3-5.8 µs | 2.2-2.3 µs | 225 bytes |
| `set_attributes` with 150 bytes of data | 7.6-7.9 µs | 3.8-4.0 µs | 285 bytes |
| `speech` signal with 150 bytes | 5.2-5.5 µs | 2.8 µs | 233 bytes |
| `hangup` | 8.5-8.7 µs | 4.8-4.9 µs | 228 bytes |

The profile is flat. Its top frames are first reads of a call's objects, which suggests cache misses.

A closed call with 16 outcomes and its creation id takes 675 to 723 bytes a replica, of which 320 are the outcomes. Closed
calls were packed later; see `switch-cpu.md`. Capturing a snapshot of 1,248 calls takes 0.17 ms.
