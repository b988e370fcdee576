# Faults on separate machines

**Problem.** On one machine, SIGKILL keeps the page cache and a partition is a relay. Neither shows that syncs reach the
disk, or what a slow disk does.

**Method.** Three switch nodes and three gateways ran on six 4-core virtual machines with a round trip of about 2 ms,
set up with `init --tls` and `node`. A seventh ran `bench --workload shift-change --scale 0.2 --cluster ...`: 8,000 calls,
5,000 events/s and 300 consumers, all checked. A power loss killed the process and dropped its unsynced writes. Each row
is one run on shared hardware, and latencies are the p99 of single seconds, which was 40-120 ms without faults.

## Power loss, partitions and replacement

One run of 290 s with all of these had 0 violations and 0 unfinished actions, in 1,574,240 events and 23.7 million deliveries.

| Fault | Observed |
| --- | --- |
| Power loss of a switch node, then of the feed's leader | p99 of 0.6-1.7 s for about 15 s, including the restart |
| Power loss of two switch nodes and two gateways, restarted after 5 s | No events for about 16 s |
| Power loss of all six, restarted after 4 s | No events for about 10 s. Two gateways cut a torn tail from their event stores; no log was quarantined. |
| A switch node and a gateway isolated; the same one way; all switch nodes from all gateways; two switch nodes from each other | Delivery stopped only while the switch nodes were cut from the gateways |
| A switch node and a gateway destroyed, and replaced by empty machines | Both were online, with their leaderships, at the end of the run |

## Runbook, disks and clocks

| Action | Observed |
| --- | --- |
| `drain`, restart, `undrain` of one node | p99 up to 0.5 s |
| The same for five nodes, 19 s apart, onto a newer build | p99 of 4-6 s while all three switch nodes had just restarted. The generator's machine was busy with other work too, so the cause is not established. |
| `add-node`, `remove-node` | Balanced within 20 s; removed in 9 s; p99 under 0.3 s |
| Full disks on a switch node and a gateway | Both stopped with "No space left on device" and rejoined later; p99 up to 0.5 s |
| A switch node restarted two days ahead | No visible effect |

The run with the rolling upgrade, full and slow disks and another power loss of all nodes had 0 violations in 1,346,577
events. The run with `add-node` and the wrong clock has no verdict: while `bench` deleted its subscriptions, one request
failed on a connection from before a power loss, and that discarded the result. It now retries, and only logs a failure.

## A slow disk

The disks of a switch node and of the feed's leader were capped at 10 operations a second.

| Version | p99 |
| --- | --- |
| A node steps down only during a sync of over 1.5 s | 2.3-3.5 s. In the simulation, such a node keeps leading, or takes its leaderships back. |
| It hands off its leaderships while syncs keep exceeding 100 ms | Commands 140 ms, but deliveries up to 15 s: the gateway applied 3,400 events/s and kept its consumers |
| It also closes its streams if another gateway is healthy | Under 70 ms after the first second |

The wrong guess was that moving the leaderships would be enough. The simulated load was too light to make a gateway lag.
The last run found 0 violations in 346,742 events but did not finish: after a later power loss, the nodes were left
down past the generator's timeout.

## Recovery

Two of the three switch nodes lost their disks under load. `recover --yes` restarted 192 shards and the controller, and
returned after 7.5 s. Latency was normal 12 s later. No journal had a gap or a second hangup, 89 actions failed, such as those on
calls that the recovery ended, and three retries got wrong answers, which [disaster-recovery.md](disaster-recovery.md) describes.

Two of the three feed voters lost their disks while `tail` followed a subscription. After `recover`, it continued from offset
346,757 to 10,000,000,346,758 by itself, starting with a call that was created during the outage.
