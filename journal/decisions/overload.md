# Overload on a small cluster

**Problem.** At full scale on 8 cores, the baseline did not just fall behind. It delivered half of the offered rate, held 65 to
292 elections and grew to 28 GiB.

## Where the time went

With 20 cores, so that nothing queued (generational Shenandoah, 25,000 events/s), in percent of a core:

| Process | Threads |
| --- | --- |
| Switch node | Core 87, collector 33, log sync 8, snapshots 4 |
| Leading gateway | Delivery 57, core 32, collector 29, event store 28, log sync 10 |
| Generator | 644 in all |

That is 35 µs of a core thread per event, several times what the modules' microbenchmarks had shown. Decoding an event took 0.3-0.6 µs
in a loop, and about 2.4 µs in the gateway's profile. A pointer chase on a busy machine of the same kind took about 200 ns a step
over only 8 MiB. So cache misses probably explain the gap, and a profile with no peak. Hardware counters were not read.

## Wrong guesses

- *Catch-up never converges.* Multi-second latencies at scale 0.3 on one virtual machine coincided with stalls of the generator
  itself. A first touch of a page cost about 19 µs there, against 3 µs on the benchmark machine.
- *Longer cycles save most of the CPU.* From 500 to 2,000 µs the core thread went from 0.43 to 0.39 cores at scale 0.3. With 192
  shards, a cycle rarely has two entries of one shard. The default became 1,000 µs, while the p50 rose from 8 to 13 ms.
  [Rounds](latency-breakdown.md#immediate-against-paced) later replaced paced cycles: in one comparison, their median was 4.9 ms lower, on 0.6 more cores.
- *A larger cache of rendered pages fixes `broadcast`'s start.* With 64 pages instead of 20, its p99 at scale 0.2 was still 5.7 s. The
  fill ran at over three times the workload's rate. A fill of 60 s gave 31 ms, and the cache stayed at 20.

## What fed the collapse

| Cause | Evidence | Change |
| --- | --- | --- |
| The trunk resent every late signal each 250 ms, and the router and SDK did likewise | Encoding of trunk and request batches, and timeout scans, rose to the top of the profile | A resend budget of 1,000 a second. The trunk and SDK add one per timely success. |
| A cycle read up to 1 MiB from each client socket, so heartbeats were late | `rolling-drain` at full scale had 1,273 elections and a 76 s stall | 64 KiB per client or trunk socket and cycle |

After the second change, `rolling-drain` had no election and a 529 ms stall. That run also had 24 cores instead of 16 and a quieter
host, so [ablations](ablations.md) later separated the two:

| Change | Quantity | With | Without |
| --- | --- | --- | --- |
| The resend budget | Signals that the trunk sends, per second | 12,018-12,067 | 53,330-55,042 |
| | Commands that the router resends, per second | 1,001-1,006 | 10,164-10,738 |
| 64 KiB per socket and cycle | The longest interval of a 100 ms timer, ms | 184, 136, 139 | 342, 276, 273 |
| | Requests read, thousands per second | 37, 40, 39 | 39, 39, 39 |

The first two rows are from the simulation, with 10,000 signals and 10,000 commands a second, and every reply 1 s late. In the others, eight
sockets flood a real event loop, whose handler spins for 25 µs per 250 bytes. A peer counts as failed after 500 ms without a heartbeat. The SDK's
budget is in [its entry](java-sdk-failover.md#retries-under-overload).

## Refusing by queueing delay

[Admission](admission.md) later replaced this rule.

The 64 MiB of unanswered requests are seconds of work. To overload a cluster at scale 0.7, all three switch nodes were stopped for
30 ms of every 38, for 15 s. The counts are one entry node's, in one run each.

| Rule | Refusals | Replies after 1 s | After 2 s | Resends |
| --- | --- | --- | --- | --- |
| None | 0 | 24,598 | 13,274 | 10,190 |
| All of an owner's replies are late for 1.5 s; then refuse by the oldest request's age | 0 | 21,148 | 9,134 | 9,840 |
| **Most are late for 1.5 s; then refuse by queue length over reply rate** | 21,291 | 3,776 | 544 | 2,351 |

The first rule passed its test, which modeled a first-in, first-out owner. A real owner answers a repeated command at once, and
its shards commit at different speeds. In the last run, leadership also moved between the nodes, as it does for a slow disk.
The clients retry, so an action's latency from its scheduled time reached 12-14 s under every rule.

Slowing only one node caused no refusal: its shards moved to the others after about 2 s.

## Not tried

- Fewer shards on a small cluster, or one log entry for several shards.
- io_uring, and gateways that merge the shards directly.
