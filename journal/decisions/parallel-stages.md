# A switch node on several cores

**Problem.** One thread ran all of a switch node's shards, so three nodes ended at 50,000-75,000 events/s. The goal was 200,000, at no
cost under light load.

**Result.** Three nodes carry 100,000 events/s at a p99 of 142 ms, and do not keep up with 125,000. **The goal is missed by half**, because
about 20 µs an event remain on the core threads.

## Options

| Option | Decision |
| --- | --- |
| Each thread has its own shards, log and sockets | Not built. It multiplies the rounds and syncs under light load, and a shard cannot move between logs cheaply. Several nodes on one machine already are this design. |
| A second event loop for the shards, behind queues to Raft | Not built. It adds two hand-offs to every action, and each of Raft's synchronous questions to its state machine needs a protocol. |
| Followers apply on a worker | Not built. It covers a tenth of the work, and a takeover, a snapshot and each gauge would need a lock. |
| **Fork and join within a stage** | Built. The core thread waits, so a lane can read the node's state with no lock, and only its changes are deferred. |

The stages are the parsing of WebSocket messages, the owners' decisions, the owners' apply, the followers' apply and the rendering of
replies. Each is divided only above an estimated 1.25 ms of work.

## Measurements

`shift-change` with 10,000 calls for each 25,000 events/s, on three 8-core switch machines, one gateway and two generators with one unfiltered
consumer each. Heaps were fixed at 6 GiB. Each row is one run of 20 s. One switch machine lost up to 0.65 cores to steal time. The admission
target was raised to 5 s, except in the last row. Every run that finished had no violation.

| Offered, events/s | Helpers | Events/s | p50; p99, ms | Core threads; helpers, µs an event |
| --- | --- | --- | --- | --- |
| 75,000 | No | 74,800 | 135; 346 | 36; 0 |
| 75,000 | Yes | 73,200 | 52; 131 | 34; 13 |
| 100,000 | No | 57,000 committed | Seconds; it did not finish | |
| 100,000 | The first version | 100,000 | 91; 203 | 26; 13 |
| 100,000 | Yes | 100,200 | 62; 142 | 25; 15 |
| 125,000 | Yes | 114,000 committed | It did not finish | |
| 150,000 | Yes | 79,000 committed | It did not finish | |
| 100,000 | Yes, with a target of 40 ms | 70,500 | 49; 21,000, from refused calls | 36; 13 |

The run at 100,000 without helpers used `-XX:ActiveProcessorCount=1`, which also limits the collector.

At 100,000 events/s, a core thread spent 20% in its own share of the lanes, 36% on Raft, the log, the peers' sockets and publication, and
12% on stages too small to divide. The other 32% were the effects, routing, client sockets and the copies for followers. Much of that is cache misses on what
another core has written. With 15 µs available at 200,000 events/s, fork and join cannot get there: Raft and the log would have to be
divided too.

At the usual peak on one busy 8-core machine, helpers took 1 µs an event.

## What went wrong

| Guess or fault | Finding |
| --- | --- |
| The shard layer's serial part will be about 4 µs | It is 8. |
| An action takes 8 µs | It takes 14, and a join 60, so many stages stayed undivided. Better estimates, acknowledgments built in the lanes, parallel rendering and helpers that wake each other together give the step from 203 to 142 ms. |
| Reading the code finds every shared object | A shard's first call took a number from the scheduler's random generator. The simulation's check for that found it at once. |
| Past saturation, throughput stays flat | Once commits take over 700 ms, most commands wait for a trunk's report on their call. Every owner handled every report, which took 20% of the core thread and kept the delay high. A report on a call now goes to its owner only. |
| Loading a batch's calls ahead gains nothing, as `flat-actions.md` found | It gains 0.9 of 17 µs in the decision stage, by alternating within one process. It gained 0.2 on followers and nothing in the owners' apply, so those do not have it. |
