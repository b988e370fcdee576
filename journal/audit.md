# The independent audit

## Problem

The product's checker, SDKs and tests were written together with the server, so they can share its misreadings. The audit
was written from the public contract alone, without reading the checker, the load generator or the SDKs.
[Its manual](../docs/audit.md) has the rules.

## The promises and how each was checked

| Promise | Check |
| --- | --- |
| Guarantees 1 to 6 and 8 | The checker's rules, on recorded histories |
| 7: calls continue without the feed; retention waits for cursors; expiry is never silent | `contract.test.ts`, `expiry.test.ts`; the feed outages in runs 2, 4, 6 and 7 |
| 9: faults cost time only; empty and old disks catch up first | Every rule, under the faults below |
| Every command's and signal's event; one closing event; state through joins; conference ids | `contract/commands.ts` |
| Request-id scope, retries on successors, error outcomes, limits, scopes | `contract/requests.ts` |
| Cursors, per-call acknowledgments, superseding, filters through lineage, private subscription names | `contract/subscriptions.ts`, `contract/slow-consumers.ts` |
| `cluster.json`, signals to `up`, drains, `offline`, sensitive digits in files and logs | `contract/operations.ts` |
| CLI options and errors, the fields of `bench --json`, `check`, `simulate`; surrogates, extreme numbers and times | By hand, once |
| 40,000 calls and 25,000 events/s on 24 switch nodes; a drain within 60 s | The runs below |
| Not checked | The real 15-minute and 24-hour lifetimes, backlog quotas, `recover`, adding and removing nodes, tickets, and the latency, CPU and memory goals |

## Runs

24 switch nodes and 3 sequencers of 2 cores, 3 gateways of 4 cores with 2 delivery threads, and 2 client machines of 8 cores,
with TLS. The machines are virtual, their speeds differ, and their network tunnels use a quarter or more of a small machine's CPU.

The background load was `shift-change` with 2 unfiltered consumers instead of 10 among its 300, about half the deliveries.
With all 10 on one client machine (run 1), delivery fell 50 s behind with no fault.

| Set | Faults |
| --- | --- |
| Network | A partition of 10 nodes with the feed's leader; one-way cuts in both directions; one switch node cut from the sequencers; disks at 10 and 20 IOPS; 10% packet loss |
| Process | A crash of a draining node's partner, and of the draining node; clocks at +48 h, +25 h and -30 min, with restarts; empty and old disks on all three roles; three full disks while those rebuild; three simultaneous 8 s pauses |
| Power | Every node at once; in runs 4 and 7 while two nodes rebuild |
| Random | Each node pauses, drains, stops or crashes about every 15 s, under even splits, partial partitions and 5% loss everywhere: 2,496 elections |

| Run | Load | Faults | Events | Joins | The audit's actions | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Peak | None | 1,817,859 | 35,033 | 49,002 | 0 |
| 2 | Peak | Process | 5,596,227 | 114,823 | 56,483 | 0 |
| 3 | Half | Network, power | 4,140,754 | 93,753 | 185,205 | 0 |
| 4 | Peak | Network, process, power | 9,052,288 | 189,969 | 74,860 | 1 timeout, see below |
| 5 | `every-command` | Random | 2,616,552 | 55,612 | 211,099 | 0 |
| 6 | Peak | Process | 7,351,245 | 157,121 | 182,002 | 0 |
| 7 | Peak | As run 4, on commit 9aff131 | 9,149,540 | 194,343 | 131,457 | 0 |

Run 4 failed `progress`: the recorder was still 30,000 events from its last call after 120 s, and the truncated history gave
957 further reports. It checked on its receiving thread, which was at 100% CPU and 28,000 events/s. With the feed's remaining
events appended, only the timeout remained. The recorder now checks afterwards, and the timeout is unchanged.

## Findings

No fault lost, repeated or reordered an event. These were found and fixed, each with a test:

| Found by | Fault | Fix |
| --- | --- | --- |
| RFC 6455 | The server closed its socket right after the Close frame, or after 5 s. A consumer that was behind got status 1006 and no `superseded`, so it would reconnect and displace its successor. | Shut down only the output, and read until the client leaves |
| RFC 6455 | A ping was dropped while the output buffer was full, which is its normal state in a catch-up | One pong in flight, then one for the last ping |
| Contract | A conference id was 404 as a journal, and matched nothing as a filter | The owner resolves it; a filter uses its first call |
| Code | The journal of a confirmed call was 404 `rejected` until the feed had it | Only the owner says "not found" |
| Probe | Speech during a sensitive gather was saved in clear | Masked |
| Probe | A join's `call_superseded` could list the other call's successors, with only `detail` to say so | The problem has `call_id` |
| Probe | `up` in a script's background ignored SIGINT | The launcher resets the signal |
| Run 2 | Readers spread over a backlog each scanned it alone: 232 of 300 were still behind two minutes after the load ended | [One shared scan](catch-up.md) |
| Run 2 | An empty sequencer copied about 40,000 events/s, against a feed that grew by 25,000 | Whole files: 75,000 to 140,000 events/s under the same load |
| Run 3 | A switch node cut only from the feed's leader held its events for the whole 52 s | It hands off its shards; in run 4 the sampled maximum was under 1 s |
| Runs 2, 4 | After an outage all 300 consumers stayed on the first gateway that returned | Consumers return to their initial gateway; see below |

The first file copy discarded a partial file after one late reply, so some segments took 13 s instead of 2. It now retries the same source.

Reading the write-ahead log, snapshots and event segments against `fsync(2)` and `rename(2)`, the buffers against Netty's
ownership rules, and the TLS setup against Netty 4.2 found no mismatch.

Wrong guesses: that `up` should delete `cluster.json` when it stops (the contract does not say so; the test now deletes it), and that
a journal read right after a confirmation would show the 404 (1,000 tries did not; it needs the owners paused).

## Spreading consumers after an outage

Commit ac2c319 made a gateway close half of its waiting SDK streams every 3 s. Commit f628205, independently, returns a consumer
to its initial gateway. With both, at scale 0.7, all gateways were killed; one restarted after 4 s and the others after 14 s.
There was one outage for each variant, sampled every 5 s.

| Variant | From the kill until the p99 was under 1 s |
| --- | --- |
| Shedding | About 52 s |
| Shedding, and 2 loads instead of 8 for readers outside the shared scan | About 60 s |
| No shedding | About 55 s |

Neither change gained anything measurable, so the shedding was removed.

## Open

- **Catching up at peak load is slow on these gateways.** In run 6, overlapping faults stopped most delivery for about 85 s. The lag then
  stayed near 110 s until the load ended, and cleared about a minute later. One gateway had 8% idle CPU, and read about 750 pages/s to send
  140,000 events/s. No command took over 1.3 s. In run 7, with the power loss, the maxima were 119 s for delivery and 23 s for a command.
- A burst of backlog commits faster than a busy gateway applies it. Connecting then times out, and a gateway that falls 10 s behind installs a
  snapshot, which closes its streams. Pacing the backlog by the gateways was not tried.
- A drain waited 16 to 19 s when the node's partner was down for 6 s of it. With healthy partners it took under 0.6 s.
- Two owners that cannot reach each other refuse joins between their calls until the link returns.
- A bill uses a trunk's `occurred_at` unchanged, so a wrong trunk clock can put `ended_at` before `created_at`.
