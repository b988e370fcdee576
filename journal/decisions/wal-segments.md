# Preparing WAL segments

## Problem

Every event waits for two syncs. An `fdatasync` after an append also commits the file system's journal, because the size
changed. Writing into blocks that already exist avoids that, but something has to write them first. A new node should
also be small, since a hundred of them start on one machine in tests.

## Options

One group appended 100,000 entries/s of 300 bytes, in open-loop batches every 0.5 ms, and took a snapshot every 32 MiB,
like the feed. A second group was idle. Latency runs from a batch's scheduled time to its sync callback. The machine had 8
cores, ext4 and a load of 3 to 5 from other work. The variants alternated, three times, with 4 s of warm-up and 4 s measured.

| Segments | p50 ms | p99 ms | Process cores | Recycled, of 17 used |
| --- | --- | --- | --- | --- |
| Appended | 0.78, 0.98, 1.00 | 4.3, 4.9, 3.0 | 0.70-0.79 | |
| Written with zeros | 0.46, 0.47, 0.46 | 3.2, 3.4, 4.0 | 0.59-0.62 | |
| Recycled, at most 4 spares | 0.44, 0.47, 0.48 | 2.8, 2.9, 3.8 | 0.55-0.59 | 8, 8, 8 |
| **Recycled, at most 16 spares** | 0.45, 0.49, 0.60 | 1.9, 1.1, 7.6 | 0.52-0.55 | 14, 14, 21 |

Zeros halve the median but barely move the tail, probably because each 8 MiB of them is synced on the same device as the
log. The last run of the last row coincided with a rise in outside load, so the gain in p99 rests on two runs of three. The
drop in bytes written does not depend on load.

## A wrong guess

Four spares seemed ample, on the assumption that segments become free one at a time. They do not: one snapshot frees 32 MiB,
and an idle group holds back everything until its entries are copied. Half of the segments were deleted and then written
again.

## Costs

- Sixteen spares are up to 128 MiB, but only on a node that has written that much. Segments start at 256 KiB and double.
- Recovery searches the spares for headers. It took 230-390 ms with 16, against 140-180 ms with 4.
- A recycled file is full of well-formed old batches, so a header's checksum includes its segment number and offset.

## No zeros ahead of large batches

At 200,000 events/s, each switch node's log grows by about 80 MB/s until its snapshots free the first segments, and the zeros doubled that on a disk that six nodes shared. They save a fixed 0.3-0.5 ms of a sync,
which matters little to a batch of 2 MB. So after a segment whose batches averaged 256 KiB, a new spare gets only that many zeros, and grows. This follows from counting bytes; **its gain was not measured**.
