# Finding calls without their ids

**Problem.** A call could be read only by its id, and a stream could start only at an offset. A search by number had to take under a second
over 100 million events, and cost all gateways together at most 2 µs per event.

## What the index holds

Only the last option was built.

| Option | Reason |
| --- | --- |
| More index pages in each segment | Segments of 0.1.0 lack them, and the work would be on the store's write path |
| A summary for each call, written when it closes | Each gateway must keep and checkpoint all live summaries, and numbers would outlive their events |
| Postings from a value to an event's offset | Needs no state, but an agent can join a call at any time. So "this queue, yesterday" must read all of today's postings, and two conditions cannot be intersected. |
| Postings from a value to the call's first offset (chosen) | Needs 16 bytes for each live call. The order, the cursor, intersections and time ranges all use that one number. |

A hash has 27 bits and is mixed anew in each run, and the events decide every match. Runs are not merged, since a lookup in all runs of 100 million
events takes 10 ms. A time range selects by a call's start, so daily reports count each call once.

The feed's own timeline could not serve `after_time`: it counts running time, and is 3% off. Event times do not ascend with offsets either, so
a binary search could skip events. The index stores the lowest and highest time of each 1,024 events instead. The timeline is used only to tell
whether expired events may be later than the requested time.

## Measurements

One 8-core virtual machine had one gateway with 100,669,092 events (17.8 GB): 87 copies of a `shift-change` run, with other ids, numbers and times in each.
The index took 1.12 GB, and 254 s to build at half a core. Times are in ms over HTTP, for 30 warm requests and 8 after dropping the guest's page cache.

| Search | Warm: median, maximum | Cold |
| --- | --- | --- |
| A customer's number (2 calls) | 15, 38 | 39, 52 |
| An unknown number | 10, 27 | 29, 47 |
| The main number before a time (100 calls) | 44, 365 | 80, 427 |
| An agent (100 calls) | 37, 53 | 137, 159 |
| An agent, a queue and the main number | 75, 205 | 296, 633 |
| A queue (1,000 calls) | 233, 377 | 267, 844 |
| `after_time`, until the first event | 19, 85 | 14, 22 |

`shift-change` at half scale on that machine, in alternating runs of 20 s:

| | Without the index | With it |
| --- | --- | --- |
| Server CPU, µs per event | 313, 333, 322 | 320, 309, 338 |
| Of which the three `history` threads | | 2.2, 2.2, 2.2 |
| p99, ms | 36, 37, 47 | 32, 34, 32 |

Longer runs, which include the first sort, showed 3.0 and 3.1 µs. At full scale on 32 cores the threads took 2.7 µs, which is 1.9% of the servers' CPU
and misses the 2 µs. Each thread allocated 36 bytes per event, including the one-time growth of its buffer.

In a loop over recorded events, warm code took 0.21-0.58 µs per event to index and 0.03 to sort. The first, uncompiled sort took 0.3.
A radix sort was three times slower once warm. Loading the headers ahead of the parser, and skipping short fields without a branch, gained nothing
that exceeded the noise of a shared machine, and were dropped.

## What testing found

- A checkpoint's checksum covered its temporary name, so every restart rebuilt the index. All results were right; only a test of the kept files showed it.
- A joined call names the other source's queue only in `call.dequeued`, which was not indexed. The comparison with a full scan found it.
- Legs that had not hung up were rendered with cause 0. Validating responses against the OpenAPI document found it.

## Faults that a review found

- A `call.split` lists the agent to whom it transfers, so that the agent's stream gets it. The summary copied that agent into the superseded call, but the
  index did so only if a run ended during the call. The same search could therefore differ between gateways. The test's scan made the same assumption, and its
  transfers had no agent. Both now take a split's agents from its source.
- Searches reused the validation of dialed numbers, which rejects direction marks. A number that was copied with such marks found nothing, with no error.
  Searches now have their own, wider rule.
