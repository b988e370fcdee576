# Checking every event while a benchmark runs

## Problem

Every run is checked, up to 250,000 events/s with 10 unfiltered and 7,000 filtered consumers, one of which may be 90 s behind.
The checker shares a process with the consumers whose latency is measured.

## What is not done per delivery

| Option | Cost at 250,000 events/s |
| --- | --- |
| Parse every delivery | About 3 million parses a second |
| Keep events until the slowest consumer has them | 12 GB for 90 s |
| Test every filter against every event | 1.75 billion tests a second |
| **Parse once, keep a 4-byte hash per offset, and index the filters** | 90 MB for 90 s |

## Threads

The input was the call engine's output for random commands and signals of every type: 40,000 live calls picked uniformly,
570 bytes an event, 0.9 commands and signals and 11.5 deliveries per event, on two consumer threads. The machine had 8 cores
and other work. The first round, which warms up the JIT, is in parentheses.

| Design | Load | Events/s | Process CPU per event, with the driver |
| --- | --- | --- | --- |
| Parse on the consumer's thread, then all rules under one lock (commit `b912d87`) | 5 | (50,000), 52,000, 53,000, 47,000 | 29-30 µs |
| The same with transparent huge pages | 6 | (53,000), 58,000, 62,000 | 22-23 µs |
| A pipeline of batches on 3 threads, huge pages | 11-13 | (40,000), 51,000, 45,000, 43,000 | 24-29 µs |
| **The pipeline on 4 threads**, a minute later | 11 | (78,000), 158,000, 179,000, 151,000 | 20-22 µs |

The first design assumed that parsing dominates and that the rules take about 1 µs. The profile gave parsing 25%, the rules
37% and the method that waits for the lock 14%. Hash map lookups led it, which suggests cache misses: 40,000 calls with their
legs exceed the processor's caches. Worse, that time was spent on a consumer's thread, where it adds to the measured latency.

The third row got only 1.2 cores from the overloaded machine. Thread CPU time per stage depends less on that:

| Stage | µs per event | Parallel |
| --- | --- | --- |
| Parse events and responses | 4.3-5.1 | Across batches |
| Calls, joins and activities | 2.3-2.6 | With the other stages |
| Commands, signals, bills and phones | 3.2-3.6 | With the other stages |
| Filters | 2.0-2.3 | With the other stages |

The slowest ordered stage bounds the rate at about 290,000 events/s, given six free cores. That rate is computed and has
not been measured. The next step would be to partition that stage by leg id. The checker held 170-190 MiB.
