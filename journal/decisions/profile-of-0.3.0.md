# Where the time goes in release 0.3.0

The starting point of release 0.4.0, measured on `2fa68d68`. Latencies are p50 / p99 in ms, and each figure is one run unless a cell lists several.
*Floor* is a minimal program with the same two commits, and no failover, queries or authentication.

## Separate machines

TLS, on virtual machines whose hosts withheld up to 53% of the CPU time. The median round trip was 2.9 ms, and a sync 1.0 ms.

`shift-change` for 30 s, on 24 switch nodes of 3 cores, and 3 sequencers, 5 gateways and 5 generators of 4:

| Seed | All | Transfers | Commands | Server cores | Generator delay, p99 |
|---|---|---|---|---|---|
| 101 | 28 / 47 | 40 / 62 | 14 / 34 | 10.9 | 4 |
| 102 | 29 / 180 | 41 / 183 | 16 / 131 | 10.0 | 50; three generators on time had a p99 of 43-47 |
| 103 | 28 / 58 | 41 / 70 | 15 / 38 | 9.0 | 7 |
| 101, rounds of 3 ms | 19 / 114 | 28 / 136 | 11 / 126 | 15.2 | 68; the four better generators had 59-72 |

| Seed 103 | Measured | Least possible | Path |
|---|---|---|---|
| Creation to the shard's commit | 4.3 / 12 | 3.9 | 1 round trip, 1 sync |
| Creation until a gateway has it | 14.6 / 28 | 10.6 | 3 round trips, 2 syncs |
| Creation until it is written to streams | 17.3 / 29 | 10.6 | |
| Action to consumer | 28 / 58 | 13.4 | 4 round trips, 2 syncs. With one commit it would be 6.7. |

Shares of the time in seed 103, in percent (median / p90 / worst machine). The servers mostly wait, for rounds and for the network.

| | Switch | Feed leader | Gateway | Generator |
|---|---|---|---|---|
| Machine: own code | 6 / 9 / 11 | 4 | 7 / 8 / 8 | 20 / 26 / 26 |
| Own system calls | 2 / 3 / 3 | 3 | 3 / 3 / 3 | 6 / 6 / 6 |
| Tunnel, interrupts and sampler | 13 / 19 / 26 | 9 | 14 / 18 / 18 | 23 / 31 / 31 |
| Waiting for the disk | 2 / 3 / 4 | 2 | 1 / 2 / 2 | 0 |
| Stolen | 1 / 3 / 11 | 0 | 0 / 11 / 11 | 1 / 11 / 11 |
| Idle | 74 / 67 / 56 | 78 | 73 / 56 / 56 | 41 / 38 / 38 |
| Main thread: running | 23 / 30 / 34 | 20 | 22 / 23 / 23 (delivery) | |
| Of which in the kernel | 6 / 8 / 9 | 7 | 6 / 7 / 7 | |
| In the run queue | 1 / 3 / 4 | 1 | 0 / 2 / 2 | |
| Node in a sync | 10 / 13 / 17 | 10 | 6 / 11 / 11 | |
| Mean ms to its own stage | 4.6 / 5.3 / 5.6 | | 17 / 20 / 20 | |

### Three sites

Eight switch nodes and one sequencer in each site, with clients that use any site. Each 615-byte event put 2.8 KB on the links between sites.

| Round trips | All | Transfers | Commands | Shard; feed stage, p50 | Floor: one commit; this design |
|---|---|---|---|---|---|
| None added | 28 / 47 | 40 / 62 | 14 / 34 | 4; 15 | 7; 13 |
| 12, 25, 35 | 84 / 161 | 131 / **212** | 46 / 120 | 19; 50 | 29; 63 |
| 30, 45, 70 | 154 / **275** | 250 / **368** | 80 / 198 | 40; 98 | 61; 136 |

| Loss of a site's servers at the peak, 20-25 s | Stall, s | While gone | Return, p99 | Afterwards |
|---|---|---|---|---|
| No delay; power loss, with the feed's leader | 1.4 | 34 / 92 | 98 | 30 / 73 |
| No delay; partition, with the leader | 2.7 | 30 / 59 | 73 | 29 / 48 |
| 12, 25, 35; partition, with the leader | 3.4 | 101 / 259 (161-182 from 6 s on) | 199 | 79 / 152 |
| 12, 25, 35; power loss, without it | 1.4 | 98 / 166 | 166 | 79 / 148 |

### Other faults

| Run | Result |
|---|---|
| Power loss of all nodes at the peak | From the restart, commands work after 6-10 s, and the p99 is under 200 ms after 20 s |
| Eight times the peak for 15 s | A p99 of 9.5 s, and recovery 36 s later. The generators were the limit, and the feed took 108,000 events/s. |
| About 9,000 agent streams and large events, as plain JSON | A p99 of 51 s: the links were full, and a gateway fell into catch-up. Compressed, 48-71 ms, with a stall of 1.4 s while 500 streams were rebalanced. |

### The limit

96 switch nodes of 2 cores, and 3 sequencers, 10 gateways and 10 generators of 8, with compressed streams:

| Scale | Feed, events/s | Latency | Stages: shard; feed; delivery | What limited it |
|---|---|---|---|---|
| 4 | 100,000 | **31 / 57** | 4 / 14; 15 / 30; 19 / 43 | Nothing. Transfers' p99 was 75, on 43 server cores. |
| 7 | 175,000 | 57 / 23,000 | 5 / 20; 26 / 129; 33 / 145 | Product: one gateway with 39% steal |
| 7, two slow gateways drained | 175,000 | 57 / 428; **53 / 166** on eight generators | 5 / 19; 24 / 126; 29 / 147 | The other two generators |
| The same, feed leader killed | 175,000 | Stall 0.6 s on those eight, 1.2 s on all | | 1 election |
| 10 | 250,000 | 104 / 12,000 | 5 / 16; 26 / 167; 35 / 353 | The same, and the generators |
| 10, two slow gateways drained | 243,000 | 107 / 3,300; 49 / 252 and 48 / 313 on the two generators on time | 6 / 28; 27 / 205; 36 / 273 | Mostly the generators, but the feed stage alone exceeds 200 |
| 10, two action threads per generator | 175,000 | p99 over 30,000 | | Product: refusals outlasted the congestion |
| 14, rounds of 24 ms | 268,000-372,000 | p99 20,000-35,000 | Means 18; 420; 455 | Everything; 102 elections |

Each role's busiest thread, as percent running + percent in the run queue; then MB/s in / out:

| Scale | Switch `core` | Feed leader `core` | Gateway `delivery-1` | Generator's action thread |
|---|---|---|---|---|
| 4 | 25 + 6; 1.5 / 1.8 | 47 + 1; 32 / 56 | 62 + 1; 14 / 25 | 60 + 4; 27 / 5 |
| 7 | 29 + 9; 2.4 / 2.9 | 63 + 2; 56 / 49 | 69 + 2; 24 / 72 | 73 + 6; 42 / 7 |
| 10 | 33 + 10; 3.3 / 3.9 | 63 + 2; 77 / 67 | 74 + 6; 33 / 90 | 86 + 9; 56 / 9 |
| 14 | 45 + 24; 5.0 / 5.8 | 82 + 1; 102 / 89 | 72 + 14; 44 / 92 | 75 + 21, twice; 60 / 16 |

A gateway's delivery thread saturates first, then the generator, and then the feed's leader.

## One machine

32-core virtual machines A, B and C, with the generator on the same machine. B was a tenth faster than A.

`bench --workload shift-change --duration 15`, alternating, on A:

| System | p50 | p99 | Server cores | RSS, GiB |
| --- | --- | --- | --- | --- |
| 2fa68d68 | 5.7, 6.4, 5.9 | **12.3, 14.4, 12.6** | 3.7, 4.2, 3.9 | 10.1 |
| 4d15154 (the host took 1.6, 0.6, 0.1 cores) | 8.6, 8.4, 8.3 | 69, 64, 66 | 10.4, 10.6, 10.7 | 11.5-12.8 |
| Synced Kafka | 7.5, 7.8, 7.6 | 20.8, 20.5, 17.8 | 1.6, 1.7, 1.7 | 2.5 |
| Floor, `entry_ms=5 gather_ms=0.5 fanout_threads=0` | 5.0 | 8.3 | 0.8 | |
| Floor, `entry_ms=2 gather_ms=0.3` | 2.8 | 4.6 | 1.5 | |
| Floor, `entry_ms=1 gather_ms=0.3 shortcut=both order=cuts` | 2.0 | 3.3 | 2.4 | |
| 2fa68d68, `--nodes 24` | 8.2 | 18.7 | 11.7 | 20.1 |

The stages of 207,000 deliveries, in µs. Seven hops and two syncs give a hardware limit of 0.8 to 1.0 ms.

| Stage | Kind | Limit | Mean | p50 | p99 | Mean in the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| Generator's lateness | Client | 0 | 140 | 95 | 1,118 | 591 |
| To the owner's next round | Wait | 45 | 1,425 | 1,330 | 3,203 | 2,589 |
| Missed rounds | Wait | 0 | 22 | 0 | 0 | 756 |
| Read, decide, release | Compute | | 731 | 588 | 3,707 | 1,848 |
| Peers' entries arrive | Wait | 45 | 426 | 327 | 1,279 | 663 |
| Shard sync | Sync | 231 | 451 | 436 | 1,097 | 542 |
| Acknowledgment, commit | Hop | 45 | 256 | 190 | 1,509 | 910 |
| To the feed's leader | Hop | 45 | 230 | 139 | 1,987 | 1,040 |
| Gather the round | Wait | 0 | 114 | 49 | 827 | 307 |
| To the gateway's sync | Hop | 45 | 277 | 213 | 1,818 | 749 |
| Feed sync | Sync | 231 | 502 | 410 | 2,597 | 981 |
| Feed commit | Hop | 45 | 302 | 199 | 2,036 | 946 |
| To the delivery thread | Hop | 0 | 158 | 93 | 1,397 | 642 |
| Render, match, write | Compute | | 734 | 686 | 1,637 | 1,097 |
| Consumer | Client | 45 | 105 | 0 | 1,412 | 570 |
| **Whole** | | 780 | 5,873 | 5,600 | 12,000 | 14,231 |

| The slowest 1% (causes overlap) | Of all | Of the tail | p99 without them (12.0) |
| --- | --- | --- | --- |
| Near a sync of over 2 ms, on any node | 19% | 62% | 10.6 |
| Generator or consumer over 1.5 ms late | 1.6% | 27% | 11.4 |
| Attended transfers (+2.8 ms, in "decide") | 3.9% | 25% | 11.5 |
| Within 15 ms of a ZGC phase | 2.6% | 22% | 11.5 |
| Any of these | | | 9.3 |

### Highest rate

| Options | Delivered/s | Latency | Cores: servers; generator | Busiest thread |
| --- | --- | --- | --- | --- |
| C `--scale 4` | **99,900** | 36 / 90 | 8.3; 5.7 | Switch core 0.87, plus its sync waits |
| C, also `-Xms8g`, profiled | 99,500 | 32 / 91 | 7.8; 5.1 | Switch core 0.88 |
| B `--scale 5`, profiled | **73,900** of 125,000 | 403 / 16,048 | 12.0; 6.8 | Switch core 0.93; ZGC took 3.9 cores |
| A ramp in steps of 8 s | 126,000 | 59 / 146 | 9.4; 8.3 | Collapsed at the next step, to 78,000 |
| C `--scale 6 --nodes 6 --shards 48`, 15 ms, `-Xms6g` | **149,400** | 29 / 56 | 10.2; 7.9 | Switch core 0.67; delivery 0.53 |
| A ramp, `--nodes 9 --shards 72`, 15 ms, `-Xms4g` | 154,000; 183,000 | 28 / 53; 68 / 1,524 | 14.3; 12.0 | Mostly the generator's consumers were late |
| B the same at `--scale 7 --threads 12` | 143,500 of 175,000 | 1,089 / 11,567 | 17.6; 13.2 | The generator was 1.2 s late; 64 elections |
| `kafka-synced-high-rate`, `--scale 8`, `16` (B) | 200,200; **400,400** | 17 / 44; 32 / 116 | 2.7, 3.5; 4.6, 9.3 | |
| The same, `--scale 21` (C) | 462,700 of 525,000 | 2,974 / 3,437 | 4.6; 11.7 | |

Percent of each thread's CPU samples, at 25,000 / 100,000 events/s:

| Bucket | Switch core | Gateway core | Delivery |
| --- | --- | --- | --- |
| **µs an event, all nodes** | 66 / 36 | 20 / 6.7 | 36 / 21 |
| **KB allocated an event** | 12.4 / 13.6 | 1.8 / 1.8 | 4.4 / 3.7 |
| Call engine | 13 / 19 | | |
| Shard state (apply, lookups) | 14 / 24 | | |
| Owner, routing, trunks | 13 / 20 | | |
| Feed logic; fan-out and filters | | 12 / 22, and Zstandard 15 | 12 / 15 |
| JSON, HTTP and framing | 5 / 6 | | 22 / 34 (JSON 15 / 24) |
| Raft | 8 / 4 | 5 / 3 | |
| Log code | 7 / 7 | 9 / 8 | |
| Disk calls | 7 / 2 | 23 / 13 | |
| Socket calls | 14 / 5 | 14 / 10 | 54 / 41 |
| Epoll and wake-ups | 4 / 1 | 13 / 9 | 5 / 2 |
| Netty, peer frames, loop | 11 / 7 | 19 / 15 | 5 / 4 |
| GC barriers | 2 / 2 | 1 / 1 | 0 / 0 |

The feed alone (`bench feed`), with four replicas on one disk:

| Offered | Ordered/s | Latency | Leader, µs: core; compressors; store | Gateway, µs: core; delivery + helpers; store |
| --- | --- | --- | --- | --- |
| B 400,000 | 402,000 | 9 / 17 | 1.55; 1.32; 0.55 | 1.05; 1.35; 0.58 |
| A 500,000, default heap | 451,000 | 13 / 1,095 | 1.27; 1.30; 0.51 | 1.02; 1.06 + 0.37; 0.53 |
| C 500,000 | **502,000** | 9 / 20 | 1.35; 1.29; 0.51 | 0.98; 1.20; 0.53 |
| A 1,000,000 | 606,000 | 6,869 / 8,684 | 1.28; 1.42; 0.65 | 1.32; 1.25 + 0.52; 0.82 |
| C 750,000, `tmpfs` | **755,000** | 12 / 30 | 1.23; 1.44; 0.68 | 1.05; 1.13 + 0.46; 0.81 |
| B 1,000,000, `tmpfs` | 906,000 | 2,120 / 2,462 | 1.09; 1.40; 0.70 | 1.04; 1.01 + 0.66; 0.74 |

### Faults

`node-failure`, in ms after the fault:

| Fault | First vote | New leaders, median | Resent and decided, median | Received, median | Stall |
| --- | --- | --- | --- | --- | --- |
| Kill a switch node | 66 | 137 | 146 (signals), 216 (commands) | 266, 311 | 414 |
| Pause one | **511** | 535 | 569 (the first) | 633 | 700 |
| Isolate one | **474** | 531 | 562 | 607 | 659 |
| Kill the feed's leader | 41 | 58 (the first) | Consumers reconnect in 88-198 | 143 | 250 |
| Pause; isolate it | Not traced | | | | 762; 799 |

| `cluster-crash`, s after the processes start (median node) | A | B, profiled | C, AOT cache |
| --- | --- | --- | --- |
| `main` runs | 0.8 | 0.9 | 0.9 |
| Configuration is read | 1.8 | 1.8 | 1.6 |
| A switch's log is opened | 3.4 | 3.2 | 2.7 |
| Listening | 3.9 | 3.7 | 3.0 |
| The first; median; last shard has an owner | 5.9; 8.8; **11.7** | 5.7; 8.4; **10.6** | 5.0; 8.2; **11.3** |
| Commands have recovered (limit 10) | **12.1** | **11.6** | **12.1** |

| `overload` | p99 (limit 200) | Lowest rate / capacity (limit 0.8) | Elections | Unstable for |
| --- | --- | --- | --- | --- |
| B | **3,088** | 22,500 / 59,800 = 0.38 | 0 | About 16 s |
| C, no probe | **5,423** | 13,000 / 50,900 = 0.26 | **305** | About 24 s |

### Experiments at 25,000 events/s

Equal runs differed by 0.7 ms of p99 and 0.13 cores. With *spin*, event loops poll without sleeping.

| Change | Latency | Cores |
| --- | --- | --- |
| None, twice | 5.3 / 11.3; 5.5 / 12.0 | 3.32; 3.45 |
| G1; Parallel (both `-Xms2g -Xmn1g`, huge pages) | 5.4 / 12.5; 5.5 / 11.9 | 3.34; 3.29 |
| Generational Shenandoah, 2 GiB | 5.4 / 10.9 | 3.71 |
| ZGC with `-Xms6g` (37 GiB of RSS) | 5.5 / 11.2 | 3.37 |
| `--shards 6` | 5.1 / 11.1 | 3.01 |
| The same with 2 ms rounds (C, no probe) | 4.3 / 10.6 | 3.80 |
| `round_interval=0ms` | 5.9 / 14.7 | 5.30 |
| Data on `tmpfs` | 4.7 / 10.1 | 3.38 |
| Only the 10 unfiltered consumers (delivery 17 µs; switches were 20% slower) | 5.7 / 12.6 | 3.44 |

| Round | A: latency; cores | B: latency; cores |
| --- | --- | --- |
| 6 ms | | 8.3 / 16.3; 2.8 |
| **3 ms** | 5.8 / 13.0; 4.1 | 5.4 / 10.9; 3.5 |
| 2 ms | 4.9 / 11.4; 4.4 | |
| 1 ms | 4.9 / 12.0; 5.0 | |
| 0.25 ms | 5.3 / 14.0; 5.2 | |
| 3 ms, spin on switches; on gateways | | 5.2 / 11.8; 4.5 and 4.7 / 12.0; 7.7 |
| 3 ms, spin on all | 4.6 / 9.6; 8.7 | 4.5 / 10.0; 8.8 |
| 2 ms (B) or 1 ms (A), spin on all | 4.3 / 12.2; 7.5 | **3.5 / 8.9**; 8.5 |
