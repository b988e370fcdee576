# The independent audit

## Problem

The product's checker, SDKs and tests were written together with the server, so they can share its misreadings. The audit
was written from the public contract alone, without reading the checker, the load generator or the SDKs.
[Its manual](../../docs/contributors/audit.md) has the rules.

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
| The real 15-minute lifetime, quotas, `recover`, adding and removing nodes, tickets, revocation, compression | [The second audit](#the-second-audit) |
| The 24-hour lifetimes with advanced clocks; `recover` under light load | [The audit of cb11d30](#the-audit-of-cb11d30) |
| Not checked | 24 hours of real time, `recover` at the peak, and the latency, CPU and memory goals |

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

## The second audit

It ran while the call engine, replication, the feed and delivery were rewritten to work on encoded data. Its author wrote none of
that code, nor the first audit. [Guarantees](../../docs/contributors/tests.md#the-tests-of-each-promise) now maps each promise to its tests.

### Review of the recorder

Commit 4f9993b, the fix after run 4, is as strict as what it replaced. It changes no rule or timeout. Its new end condition can
only fail safely: a recording that ends early leaves confirmed events missing, which the checker reports.

The recorder had three older gaps, all closed in commit 2c243b2:

- A retry that got 410 `request_expired` counted as "not final", so an outcome that expired early was no violation.
- Every duplicate followed its original at once, so no retry spanned a snapshot, a rebuild or a power loss.
- Its calls lasted under a second, and only their sequences were read. A replica that patched a call's state wrongly would pass.

### Can the new tests fail?

One build had eight planted bugs. Seven failed their own tests: a ticket that ignores its filter, revocation that closes nothing, no
rate quota, one connection too many, no hard backlog quota, a compressed stream that omits an event, and outcomes that expire after
8 s. The eighth, a wrong reason after `recover`, proved nothing, because the early expiry failed that test first. The rule
`call_state` was shown to fail only on a planted history.

### Runs

6 switch nodes, 3 sequencers and 3 gateways on separate 2-core machines, with TLS and all 300 consumers, 10 of them unfiltered.
*Overlapping* is the network, process and power faults above within 4 minutes, with 5% loss, plus `add-node` and `remove-node`.
*Random* has crashes, stops, pauses, drains and empty disks, and power losses of whole roles.

| Run | Commit | Load | Faults | Events | Joins | The audit's actions | Violations | Longest delivery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 37c1322 | `shift-change` 0.2 | Overlapping | | | | No verdict; 0 in `bench` | 35 s |
| 9 | 1d1f076 | `every-command` 0.3 | Random | 935,304 | 21,373 | 99,031 | 0 | 41 s |
| 10 | 2c243b2 | `shift-change` 0.2 | Overlapping | 1,571,689 | 41,993 | 120,904 | 0 | 30 s |
| 11 | 574ee17 | `every-command` 0.3 | Random | 1,081,402 | 24,825 | 121,096 | 0 | 55 s |
| 12 | dc46aa4 | `shift-change` 0.2 | Overlapping | 1,541,152 | 41,637 | 136,709 | 0 | 22 s |

Run 8's recorder crashed on its own mistake: it decompressed a gateway's `retry` response, which has no `Content-Encoding`. Both SDKs
check that header. Run 9 had small segments, and run 10 a low threshold for relays. Run 11 had both, with 60 s of retention, frequent
snapshots, a 200 kB holdback queue, and low thresholds for feed compression and overload refusals.

With default settings, on commit 37c1322, outcomes survived 14 minutes and a restart of every node, and were 410 after 16.

### Findings

No fault lost, repeated or reordered an event, and reading the rewritten code found no safety fault.

| Found by | Fault | Fix |
| --- | --- | --- |
| Run 12 | The node that served `remove-node` stopped. The removal finished, but `cluster.json` kept the node, and a repeat failed before updating it. | The repeat updates the file |
| Review | `SnapshotTest` no longer dropped appends or their replies, once those had their own message type | It drops them again, and passes |
| Review | `RelayTest` allowed 1 s instead of 450 ms to route around a paused relay. At the old bound, a learner is 6 entries behind. | Reported |

After the last power loss of run 12, all 300 consumers connected to the first gateway that returned. Half of them were behind for 20 s,
while its two cores were over 90% busy. A drain still takes 14 to 17 s if the node's partner crashes, because it waits for that partner.

## The audit of ea3373d

It ran on commit ea3373d, with the recorder, its rules and its timeouts unchanged. The cluster had 24 switch nodes of 2 cores,
3 sequencers of 4 and 5 gateways of 8, on separate machines, with TLS and all 300 consumers.

| Run | Load | Faults | Events | Joins | The audit's actions | Violations | Longest delivery | Longest reply |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 13 | `shift-change`: 41,000 calls, 24,800 events/s | Overlapping | 8,376,085 | 180,579 | 180,464 | 0 | 24.5 s | 21.7 s |
| 14 | `every-command` 0.3, with the settings of run 11 | Random | 1,048,422 | 27,851 | 207,657 | 0 | 12.5 s | 12.7 s |

`bench` checked another 132 million and 15 million deliveries, with no violation or unfinished action. Every member was ready at the end.
The only exits were those of a sequencer and a gateway while their disks were full. Run 14 had four power losses, and drew no empty disk.
A first start of run 13 was stopped after 2 minutes, before any fault, because the faults would have outlasted the load.

The same commit passed the audit's 101 local tests, the 16-minute test of outcome lifetimes, and 10,000 simulation seeds from 880001.
Every test in the [table of promises](../../docs/contributors/tests.md#the-tests-of-each-promise) exists.

### The stalls of run 13

Each figure is the recorder's maximum over the actions that began during the faults. It includes the recorder's own delay: its thread
was at 100% CPU when sampled without faults.

| Faults | Longest delivery | Longest reply |
| --- | --- | --- |
| Crashes during drains, a 20 IOPS disk, clock jumps, empty disks on all three roles | 3.7 s | 3.7 s |
| A 10 s partition of 10 switch nodes and a sequencer, while another sequencer rebuilds | 24.5 s | 13.5 s |
| A 10 s one-way cut of a switch node and a sequencer, while another sequencer rebuilds | 19.3 s | 2.1 s |
| Two crashes at once, then four 8 s pauses | 12.2 s | 14.6 s |
| `add-node` and `remove-node` under 5% loss, with full disks | 1.4 s | 1.6 s |
| A one-way cut of a switch node and a gateway, with a crash | 5.0 s | 5.0 s |
| Power loss of every node, while two rebuild | 19.0 s | 17.1 s |
| The same, 30 s later | 21.4 s | 21.5 s |

In the second and third rows the feed had no majority. After the last power loss, nodes were ready 8 to 14 s after they started, and the
two that were rebuilding after 20 and 54 s. The p99 was under 1 s again about 25 s after that loss. The lag of 110 s in runs 6 and 7 did not
recur, but these gateways had 40 cores instead of 12, so the runs do not separate the code's gain from the hardware's.
A drain took 17.5 s when the node's partner crashed, [as safety requires](controller.md#a-drain-whose-partner-crashes), and at most 1.1 s otherwise.

### Review of the commits after dc46aa4

Reading them found no safety fault.

| Change | Why it is safe |
| --- | --- |
| The sync thread encodes log batches | It holds entries by reference, and no proposer reuses a payload's array. A batch's size is fixed before the handoff. |
| `O_DSYNC` replaces `fdatasync` | It covers only writes through its own descriptor. Preallocation and recovery open their own files, and still sync them. The simulated disk cannot test the flag, so the runs' power losses do. |
| Shorter failure timeouts; ticks aligned to the wall clock | A read is confirmed by a round of messages, not by time. A clock jump leaves a tick's delay between 0.5 and 1.5 intervals. |
| Acknowledgments commit every 20 ms | One queue keeps the order of all operations, and a reply still follows the applied entry. |
| Relays drop silent learners, and avoid stalled voters | This changes only who sends committed entries. `RelayTest` has its bound of 450 ms again. |
| Several feed entries wait for compression | One worker keeps their order, and a plain entry is proposed only when none is pending. |
| `SegmentRun` is split from `SegmentLog` | The order of syncs, renames and deletions is unchanged. |
| Changed replication and shard tests | `OwnerQueueTest` has a tighter bound. `SnapshotTest` lost only the case of a removed function, whose other assertion moved to `LogReplicationTest`. |

Wrong guess: that the saturated recorder would fail `progress`, as in run 4. A version with a process for each subscription was written
during run 13, and discarded when the unchanged recorder finished on time.

## The audit of cb11d30

It repeated every fault of run 13 on the same schedule, with the recorder, its rules and its timeouts unchanged. The cluster had TLS and default
settings, 24 switch nodes of 3 cores, 3 sequencers of 4 and 5 gateways of 4. Five generators replaced the one. The next code change,
`07d6d9a`, [stopped moving shards](slow-leaders.md#shards) for slow commits. It was audited only on one machine.

| Run | Load | Faults | Events | Joins | The audit's actions | Violations | Longest delivery | Longest reply |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | `shift-change`: 40,000 calls, 24,700 events/s | Overlapping | 6,867,946 | 148,595 | 167,111 | 0 | 37.5 s | 14.0 s |

`bench` checked another 107 million deliveries, with no violation, unfinished action or unverified record. Every member was ready at the end.
The only exits were those of the three nodes whose disks were full.

| Faults | Longest delivery | In run 13 |
| --- | --- | --- |
| Crashes during drains, a 20 IOPS disk, clock jumps, empty disks | 2.6 s | 3.7 s |
| The partition of 10 switch nodes and a sequencer | 12.9 s | 24.5 s |
| The one-way cut while a sequencer rebuilds, then two crashes and four pauses | 20.6 s | 19.3 s |
| `add-node` and `remove-node` under loss, with full disks; the recorder was still catching up | 5.7 s | 1.4 s |
| The one-way cut of a switch node and a gateway | 2.0 s | 5.0 s |
| Two power losses of every node, 30 s apart | **37.5 s** | 21.4 s |

The last row is worse. The recorder had not caught up from the first power loss when the second came. The generators' maximum was 31.0 s, and
their consumers were still over 10 s behind when the load ended, 35-45 s after the second loss. So this run does not show that they catch up under the peak load.
The gateways had 20 cores instead of 40, which is the likely cause, but no run separates that from the code's changes.

An empty sequencer was ready after 12 s instead of 36. A drain took 12.5 s when the node's partner crashed.

### `recover` under load, and the 24-hour lifetimes

Both are now [slow tests](../../docs/contributors/audit.md#slow-tests) on one machine. The recovery test has 16 concurrent flows and about 13,000 events, far below the peak.
Each test found a fault.

| Found by | Fault | Fix |
| --- | --- | --- |
| Recovery of shards | A conference that the seed lacked was 404 `rejected`, even for the retry of a confirmed command | 410 `request_expired` (c6f5428) |
| Lifetimes | The last 100 ms of events before an idle period expired only with the first event after it | They expire on time (d821e94) |

No rule reported the 404s. They stood out in the verdict's counts of replies, and the test now forbids them. With either lifetime set to 22 hours, the
lifetime test fails. The recovery test's exemptions were not checked with planted bugs.

Wrong guesses:

- That every reply after a recovery names an event in the feed. A successor in a healthy shard correctly returns the outcomes of its lost source.
- That moving the wall clock would be enough. The feed ages events by the monotonic clock, so both must move, on all nodes at once.
- That libfaketime 0.9.10 would do that. The nodes became ready under it, but `up` never finished starting. A library of two functions replaced it.

### Review of the commits after 614bf55

Reading the changes to replication, the controller, shards, bills and the feed found no safety fault. The launcher's refactoring and the new benchmarks were not reviewed.

| Change | Why it is safe |
| --- | --- |
| Slow leaders hand off | It changes only when an ordinary transfer starts and times out. |
| A refused pre-vote is answered again | A pre-vote changes no term or vote. |
| Appends use Protocol Buffers | The checks of the term and of the relay are kept, and the tests drop the same messages. |
| Segments reuse the leader's compression | Each shared run is compared byte for byte first. The peak is below the threshold, so `faults.test.ts` also ran once with a threshold of 1 kB/s: 17,623 events, 0 violations. |
| Pipelined copies | Replies are taken in order, and a short one cancels the rest. |
| Bills correct an impossible `occurred_at` | The event keeps the trunk's value, and the checker computes the bill separately. |

Three checks became less strict. `ProcessFaultTest` requires a positive `other_calls_stall_ms` only for its first fault. `SlowLeaderTest` requires
that a leader stays after five slow ticks instead of ten, since the detector's threshold fell from 12 to 7. Neither check existed at 614bf55. The product's checker no longer compares a signal's `ended_at` for a leg whose creation it has not seen.
