# Catch-up

This describes the path that [one delivery path](one-delivery-path.md) replaced.

## Problem

Two loads read stored events. One consumer that is 90 s behind needs 2.25 million events rendered as fast as possible. The consumers of a failed
gateway all need the same last seconds, and most match 2% of them. Neither may delay live streams.

The setup is that of [fan-out](fan-out.md), with 100 live streams at 25,000 events/s. The storm adds 5 unfiltered and 145 filtered streams, each
about 1 s behind. The machine's load average was 27 to 56 on 8 cores, so a thread had a quarter of a core or less. These runs found failures; they do
not show the attainable speed. The [last section](#each-change-alone) has each change's own gain.

## Attempts

| | Design | Result of the storm |
| --- | --- | --- |
| 1 | Workers decode pages into a shared 24 MiB cache. Readers get equal turns, and each matches every event. | None of the 150 caught up in 20 s. |
| 2 | Each event gets a 64-bit Bloom signature per filter field, so a reader skips through an array. Every other load goes to the reader nearest to live. | None caught up in 10 s. Each young collection promoted about 90 MB and paused for 160 to 700 ms, mostly in page faults as the heap grew. |
| 3 | Filtered readers share encoded pages with signatures, and decode only candidates. Only unfiltered readers get rendered pages, from a cache of 12. A turn spans pages. | All caught up in 3.4 s and in 9.4 s; in a third run 45 were still behind after 10 s. Late pauses in one logged run were 5 to 23 ms. |

The runs of attempt 3 also used a fixed, pretouched heap of 768 MiB, which removes the page faults by itself. In attempt 2, the 90 s reader was
still running during the storm.

The wrong guesses:

- That matching a decoded event is nearly free. It follows several pointers, and readers times events is large: at 50 ns, 1,000 agent streams
  would need more than a second for each second of feed, and could never catch up.
- That equal shares are enough. When each share is below the feed's rate, nobody finishes, positions drift apart and the cache stops helping.
  Preferring the nearest reader empties the queue one reader at a time, while the other half of the loads keeps everyone moving.
- That a cache is bounded by its bytes. For the collector, what counts is the objects that survive.

One unfiltered reader, 90 s behind, took 16 s in attempt 1. In attempt 3 it took 8.6 s in one run, and in another was still behind after 10 s
alone and 10 s beside a storm. The 8.6 s run cost about 0.8 core more than the live load, or 2.7 µs an event, and raised the live p99 from 7 to
17 ms. The goal of 5 s needs about 1.3 cores, which the two workers and the read-ahead are meant to use on an idle machine.

## On real gateways

The setup of [gateway CPU](gateway-cpu.md) showed that attempt 3 was not enough. The storm is 150 streams, 1 s behind, on one gateway at 25,000
events/s. Each row is one run. The first had 300 other streams in the cluster and the others 12; the last used G1 and the others Shenandoah.

| | Change and cause | Storm | One unfiltered reader |
| --- | --- | --- | --- |
| 3 | | 114 still behind after 15 s | About 75,000 events/s |
| 4 | Signatures hold 16-bit hashes. A filter of 58 agents had set every bit of the Bloom signature. | All behind after 10 s | 150,000 |
| 5 | One reader gets its own capacity and reads ahead, 1 MiB at a time. Readers at one position had shared one page per round trip, which is about the feed's rate. | 9.7 s | 280,000 |
| 6 | A turn is one page, and decoded events are shared. The preferred reader is the one that takes the most others along. | 3.6 s | 450,000 |

Preferring the nearest reader was another wrong guess: after a feed outage of 35 s it pulled 300 readers apart, and only 68 were live three
minutes later.

The checked workloads at `--scale 0.2`, once each, all with 0 violations:

| Workload | Result |
| --- | --- |
| `reconnect-storm` | All 300 resumed in 1.33 s; commands' p99 59 ms |
| `slow-consumer` | Caught up in 5.8 s; the others' p99 63 ms |
| `desktops` | p99 43 ms |
| `broadcast` | p99 65 ms, but 16 s in the first minute after a cold start |

## Cursors

- An `after_offset` that looks invalid locally is checked before the connect is committed. Checking only afterwards would let a mistyped request
  supersede a healthy consumer. A valid resume still costs one commit.
- The conflict check, and moving a cursor over filtered-out offsets after a per-call acknowledgment, are the same search, run as a catch-up reader.
  A window of sent events in each stream would be cheaper, but would not work for an acknowledgment that is posted to another gateway.
- A gateway does not advance an idle cursor by itself, which would cost an entry per subscription and interval. Consumers acknowledge heartbeats.

## Encoded pages

On 4-core gateways a reader never caught up at the peak. Two causes were in this module. A reader with a full socket was dropped before it
could request pages, so it read ahead only after a miss. And the budget of a cycle was no larger than a live round, so on a saturated thread the
reader only kept pace with the feed.

The harness is that of [rendering](json-rendering.md), whose mock feed reads from memory. The slow reader is 90 s behind; the storm is 150 streams,
0.3 s behind, beside 100 live ones. Times are in seconds, from one run each; a second figure is a second storm in the same process. Changes are
cumulative.

| Change | Slow, 2 threads, plain | Storm | Slow, 1 thread, compressed | Storm |
| --- | --- | --- | --- | --- |
| Before | 6.7 | 4.8 | 12.8 | All behind after 10 |
| Rendering from encoded events, steady read-ahead, a budget that grows with the live bytes | 3.5 | 1.2 | 9.5 | 12 behind after 10 |
| Workers frame and compress each page once; a filtered reader writes once a turn | 2.4 | 0.44, 0.34 | 4.7 | 1.5, 1.2 |
| [More frequent live rounds](fan-out.md#rounds-that-start-with-a-commit) | | | 5.0 | 2.3, 3.0 |
| 32 accepts per cycle; two runs | | | 4.8 | 1.7, 2.1; 1.9, 0.62 |
| The budget also grows with the live writes | | | 5.0 | 1.4, 0.54 |

During the slow reader's catch-up, the live streams' p99 from commit to read now rises from 4.5 ms to 7-9, where it rose from 6-8 to 26-29. The
last two rows speed up a storm at the live streams' expense: their p99 during it went from about 20 ms to 40-120.

**One accept per cycle.** In a real storm, a busy gateway opened only about 100 streams a second. Netty's epoll listener has a limit of 16 reads
per cycle, but a test showed that it stops after one unless its allocator ignores the estimate of remaining data.

**Read size.** Pages shrank to 112 KiB, so that an encoded page is a small object for ZGC. That also shrank the reads, which the mock feed hid.
In a real cluster at `--scale 0.5`, five short replays from disk ran at 67-166 MB/s with 4 pages a read, and at 114-185 with 10.

The checked workloads at `--scale 0.5`, once each, on one nearly saturated 8-core machine with the generator, before the last table row and the
larger reads. All had 0 violations.

| Workload | Result |
| --- | --- |
| `reconnect-storm` | All reconnected in 1.2 s; stall 1.8 s |
| `slow-consumer` | Caught up in 7.1 s; the others' p99 63 ms |
| `desktops` | p99 150 ms, while commands alone took 104 |
| `broadcast` | p99 49 ms |

With all changes, `reconnect-storm` stalled for 1.3 s at `--scale 0.2`, and for 2.5 s at 0.4 with compression. **The goal of 1 s is missed.** The
gateways that take the storm have served no stream before it, and in the harness a first storm often took more than twice as long as a second.
So uncompiled code is a likely cause. A longer warm-up was not tried.

## Each change alone

These are [ablations](ablations.md) on one delivery thread with its HTTP server, a mock feed at 25,000 events/s and 100 live streams. Both
storms are 150 compressed streams, spread over 1 s of the feed. Cells are the seconds until all streams are live; a run ended after 3. The
unchanged code ran twice in each run.

| Without | Storm, 1 s behind | Storm, 5 s behind |
| --- | --- | --- |
| Nothing | 1.9, 0.66, 0.61; 2.8, 0.71, 0.85 | >3, 2.4, 2.9; >3, >3, 2.9 |
| Signatures (attempts 2 and 4) | >3, >3, >3 | >3, >3, >3 |
| Compact pages for filtered readers (3) | 1.2, 0.73, 0.55 | >3, 1.9, 1.9 |
| The priority reader's capacity and read-ahead (5) | 1.6, 0.69, 0.47 | >3, >3, >3 |
| Its selection (6), so the nearest reader has priority | 1.4, 0.59, 0.54 | >3, 3.0, >3 |
| One-page turns (6) | 1.4, 0.96, 0.51 | >3, 1.9, 1.5 |
| Shared rendered events (6) | 1.8, 0.78, 0.59 | >3, >3, 2.2 |
| A budget that grows with the live bytes | 2.2, 1.1, 0.96 | >3, 3.0, 2.6 |
| A budget that grows with the live writes | >3, 0.76, 0.69 | No result, >3, >3 |
| Framing and compression on workers | >3, 1.3, 0.89 | >3, 2.9, >3 |
| One write per turn | 2.4, 2.4, 0.58 | >3, >3, 2.2 |
| Read-ahead for a reader with a full socket | 2.0, 0.72, 0.62 | >3, >3, >3 |

| One unfiltered reader, 20 s behind, without | Compressed | Plain |
| --- | --- | --- |
| Nothing | 1.1, 0.88, 0.63; 1.0, 0.83, 0.73 | 0.66, 0.37, 0.44; 0.80, 0.43, 0.43 |
| The priority reader's capacity and read-ahead | 2.1, 1.2, 1.1 | 1.9, 0.69, 0.62 |
| Framing and compression on workers | >3, 0.99, 1.1 | 1.2, 0.46, 0.47 |
| A budget that grows with the live bytes | 1.1, 0.73, 0.72 | 0.79, 0.44, 0.44 |
| A budget that grows with the live writes | 1.3, 0.89, 0.85 | 1.0, 0.42, 0.40 |
| Read-ahead for a reader with a full socket | 1.1, 0.91, 0.82 | 1.0, 0.44, 0.44 |

Most of those differences are within the noise, so the simulation counted the work of 270 filtered streams. Ranges cover the three seeds.

| Without | Count | Readers spread over | Unchanged | Without the change |
| --- | --- | --- | --- | --- |
| Compact pages | Growth of the live heap, MB | 1 s | 24-26 | 80-82 |
| The priority reader's capacity | Pages read | 1 s | 175-205 | 230-255 |
| | | 20 s | 2,610-3,660 | Unfinished after 7,500 |
| Its selection | Pages read | 1 s | 175-205 | 284-324 |
| | | 20 s | 2,610-3,660 | Unfinished after 7,500 |
| Shared rendered events | Events rendered, thousands | 1 s | 36-38 | 78-81 |
| One write per turn | Writes, thousands | 1 s | 14-15 | 24-25 |
| One-page turns | Writes, thousands | 1 s | 14-15 | 3.6-4.2 |

- **One-page turns do not speed up a storm.** They cause four times the writes and save no rendering. They stay for the live streams, whose
  p99 in the first storm was 71, 36 and 24 ms and 101, 64 and 43 with them, and 80, 124 and 55 without. That is weak evidence.
- Compact pages save memory and no time: the longer storm was faster without them.
- The larger budgets are meant for a saturated thread. They do nothing for one reader on an idle host, and the storms only hint at a gain.
- Read-ahead for a full socket shows no gain. It is only the order of two statements.
