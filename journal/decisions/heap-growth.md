# Heap growth at a high rate

**Problem.** At 200,000 events/s, each of three switch nodes allocates about 1 GB/s, and `HeapSizer` let its heap grow to hold 6 s of that. ZGC commits a page in the thread that first needs it.
On a new virtual machine, whose host also has to supply that page, each 4 KiB took about 20 µs. The nodes had up to 300,000 page faults a second, and the machine spent up to 9.4 cores in the kernel instead of 3.5.
A quarter of the shard loops' samples were in array allocations. The grown part of the heap also had no huge pages.

**Result.** The switch nodes now have under 10,000 page faults a second in most samples. The work has moved to a background thread, which took up to 0.9 cores on each node while a backlog made the heap grow.
**No gain in rate is shown**: the builds ran on different machines, and [none carried 200,000 events/s](profile-of-one-machine.md#200000-eventss).

## Measurements

`./callswitch bench --workload shift-change --scale 8` on 32 virtual cores, sampled every 3 s from the step to that rate on. Each row is one run, stopped unchecked, and none held its limit.

| Machine; withheld cores | Heap | Events/s, thousands | Switch nodes' faults a second, thousands | Their collectors, cores | Last RSS of six nodes, GiB |
| --- | --- | --- | --- | --- | --- |
| A; 0 | 6 s of allocation | 98-168 | 2-283, median 69 | 0-1.0 | 30 |
| A; 0 | Parallel, a fixed 8 GiB in huge pages, on memory that the previous run had used | 160-203 | 0-6 | Not separated | 20 |
| B; 1-4 | At most 2 GiB of headroom, prepared, with `overload_delay=200ms` | 82-156 | 3-37 | **1.7-5.3** | 21 |
| C; 9-14 | The same, and more while cycles are long | 48-90 | 0-8 | 0-0.6 | 15 |
| D; under 1 | The same | 129-168 | 1-30, median 8 | 0.4-1.1 | 24-26 |

A process that only allocates 500 MB/s grew from 256 MiB to 2 GiB. Its allocating thread had 373,000 page faults with a quarter of the growth prepared, and 58,000 with all of it, most of them before the growth.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who touches new memory | The thread that sizes the heap. It maps the next 512 MiB of ZGC's file, has the kernel allocate them as huge pages, and only then raises `SoftMaxHeapSize`. | `AlwaysPreTouch`, which [blocks the allocating thread](node-jvm-data-path.md#heap-growth). A thread that allocates garbage first uses up the free pages, and its large arrays delay safepoints. |
| The headroom | 6 s of allocation, but above 2 GiB only eight times the duration of a minor cycle | A fixed 2 GiB: row B. A backlog survives its cycles, which then took 1-1.6 s and ran without a pause. |
| The retained size | The old generation after a major cycle, and the young one's survivors | The whole heap after a major cycle, which includes 1-2 s of new garbage at this rate |
| Another collector | ZGC stays | Parallel and G1 [pause too long](node-jvm.md#the-collectors-again) for the customer's size. |

The preparation relies on ZGC committing its file from the lowest offset. If a later JDK does not, it only wastes that memory. Memory that was prepared but never committed is not in the RSS, and is at most
the distance between ZGC's peak use and `SoftMaxHeapSize`.
