# The audit of release 0.4.0

## Problem

The [earlier audits](audit.md) had one site, no connected trunk and faults that were injected by hand. Since then the manual had gained sites, tenants, trunk instances,
corrected bills, redaction and changes of subscriptions. The author of this audit wrote none of the product, and took the [list of promises](../../docs/contributors/promises.md) from the manual.

## What was added

`npm run faults` starts [three sites](../../docs/contributors/audit.md#three-sites-under-faults) in network namespaces, and injects 24 kinds of faults while three tenants send their traffic.
It has eight new rules. `site-rules.test.ts` plants 21 violations in a small history, and requires that exactly the expected rule reports each.
Each new rule also reported a violation that was planted in the real history of run 2, which has none without.

| Option for the links' delay | Result |
| --- | --- |
| `tc netem` | The kernel lacked it |
| `wirefilter` behind `vde_switch` | 40 MB/s, but 5% of a bulk transfer was retransmitted, and it dropped 17% of the packets on busy CPUs. A higher priority and a longer socket queue did not help. |
| A delay line of 70 lines of C, with 9,000-byte frames | Chosen: 70 MB/s, and no retransmission |

Wrong guesses: that the slow rebuild of run 3 was the product's alone, and then that it was the emulator's alone. The simulation reproduced it with no packet loss.
Also that emptying a sequencer tests the backfill: that needs a checkpoint, and so over 1 GiB of events.

## Runs before the last change

All ran on six cores of a machine with a load average of 90 to 160 on 32 cores, so no latency here is a measurement. *Actions* are the audit's own commands and signals, without their retries.

| Run | Commit | Faults | Events | Actions | Bills compared with phones | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 88cfdbc0 | 2 | 9,265 | 6,684 | 621 | **A1** |
| 2 | 88cfdbc0 | 23, one at a time | 158,871 | 115,488 | 10,803 | No violation |
| 3 | 88cfdbc0 | 59, overlapping | 718,386 | 320,184 | 11,305 | **A3**. Its timeout hid the kill of an instance from `trunk_leg`, which reported 16 legs. The recorder now keeps that. |
| 4 | ceeeecd2 | Stopped: `wirefilter` lost so many packets that the cluster did not catch up | | | | No verdict |
| 5 | 4e5c6e6f | 31: nine rebuilds of sequencers, drains and trunks | 322,289 | 141,192 | 5,765 | No violation |
| 6 | 33cd5e35 | 43, overlapping, with moving replicas | 305,501 | 129,880 | 7,792 | No violation |
| 7 | 86238815 | 10, with floods of 24,000 commands and 30 s of retention | 193,739 | 207,168 | 2,487 | No violation; A5 |
| 8 | 8d8f370b | 37, overlapping, with a voting-only site | 140,161 | 97,847 | 10,835 | No violation |

## Findings

| Id | Fault | State |
| --- | --- | --- |
| A1 | A consumer that connected while a change removed its partition got `superseded` with the reason `delete`, which tells it to stop for good | Fixed in ad028c38 |
| A2 | `add-trunk --tenant '*'` fails until a second tenant exists | Documented in f4f7076b |
| A3 | On slow or lossy links, a rebuilt sequencer was not ready for over 5 minutes | Fixed in 64811900, with a simulated test. Run 3's lossy links were not repeated. |
| A4 | On 8d8f370b, ten loops of `park` took a tenant with `max_calls` 20 to 27 calls, and a new tenant's first calls were once refused below that limit | Not reproduced or diagnosed. Both fit the manual's exceptions for a silent allocator. |
| A5 | A node that stops during a flood can log one error, "Failed to submit a listener notification task" | Open; no client saw an effect |
| A6 | In run 10, a trunk instance that was only cut off counted as exited, and lost 73 legs after 12 to 15 s of a `trunk_timeout` of 20 s | [Fixed after the audit](../bugs/audit-6-cut-instance-taken-for-exited.md) |

## The audit of 78e96213

That was the code after the last planned change. The load average was 120 to 175.

| Run | Faults | Events | Actions | Bills compared with phones | Result |
| --- | --- | --- | --- | --- | --- |
| 9 | All 24, one at a time | 554,900 | 231,951 | 18,916 | No violation |
| 10 | 40, overlapping | 388,147 | 220,723 | 7,699 | **31 of `trunk_leg`**: estimates with no correction, of legs that **A6** ended. None of those phones had answered. |
| 11 | 10, with floods of 24,000 commands and 30 s of retention | 409,595 | 422,860 | 4,029 | **2 of `journal`**. The missing events were about 30 s old or more, so they had probably expired. The rule ignores `truncated`, and the record lacks it. |
| 12 | Each sequencer emptied in turn with 1.4 GB of events. During the backfills, that node, another site and all nodes were killed. | 39,319 | 11,534, and 25,834 of 60 kB | | No violation; three equal copies |
| 13 | Two sites lost, then `recover` | 10,530 | 9,042 | | No violation |

In runs 9 to 11, no event was lost, repeated or reordered, no command ran twice, and no bill contradicted its phone. None of 640 pipelines was reordered, and 368 changes of a subscription lost nothing.
`availability` judged 8 outages. Runs 12 and 13 and the next table's first three rows used scripts that are not in the repository.

| Further check | Result |
| --- | --- |
| Crossing between tenants: commands, signals, joins, reads, streams, searches, subscriptions, trunks, tickets, expired calls and the console; redaction, expiry and revocation | 7,286 checks, and no failure |
| The same after a restore | **1 of 12 failed**: the first stream had sent nothing after 1 s. No other tenant's data appeared. |
| Tenants' limits through a kill and a pause | **No verdict.** The new cluster's shards were offline for about 10 s, 160 creations were still refused or unanswered after 40 s, and the script crashed. It had passed on 8d8f370b. A tenant's fallbacks then ran 18% above its byte limit, beside a node that the crash had left paused. |
| 85 of the audit's tests: contract, quotas, expiry, recovery, stored releases and trunk instances | **2 failed.** `slow/trunk-instances.test.ts` found too few phones on the new instances, probably because its 30 s calls ended first. The restore of 0.2.0's backup timed out on a stream that the test does not reconnect. That passed in one later run alone, which does not show the cause. |

## After the fix of A6

The author of that fix, and not the auditor, ran these on d58a9243, the release's code.

| Check | Result |
| --- | --- |
| Four drains of a site, overlapping with three cuts that outlast `trunk_timeout` | 56,747 events and 38,570 actions with no violation. All 66 estimates were corrected, and no node logged an exit. The old code was not run with these faults. |
| `slow/trunk-instances.test.ts`, on a less busy machine | Passed |
| `./callswitch simulate --seed 600000 --runs 20000` | All passed, after [the fixes](../bugs/failing-seeds.md) that earlier runs of this and other ranges led to |

## Not checked

- Every row of the list of promises that says None, above all latencies, the peak load, wrong clocks, TLS and the SIP adapter
- Power loss: a kill keeps the page cache
- That a lost leg lasted its whole `trunk_timeout`. `trunk_leg` requires only a fault that can last so long, and found A6 by its side effect.
- The whole audit on the two later changes of product code: an accessor in the trunk client, and the fix of A6
