# Versions, conversion and the stored cluster of 0.1.0

## Problem

Release 0.1.0 had eight private format constants and no way to change one while running. A replication batch of another format was
dropped and counted, so such a node was only `unreachable`. Protobuf skips unknown fields, so an older replica would have applied a newer
entry in part, and diverged with no error. No test opened data that an earlier commit had written.

## One format number

| Option | Verdict |
| --- | --- |
| A version per feature, as Kafka has | Every node runs one program, so the versions would always rise together. |
| Each connection picks the highest common format | Right for messages and wrong for entries, which a third replica reads later. |
| One active format in the controller | Chosen. |

The first draft stopped any node whose range excluded the active format in its own state. That is wrong for a release that is too new:
a node with an empty disk replays the controller's log from a time when the format was lower. So the check moved into the handshake. Each
side sends the active format that it knows, and both use the higher one, since it is committed and never decreases. A node still stops
if it applies a format above its range, which covers a downgrade between its report and the commit.

The design asked only for every member. Trunks are not members, so the last node's upgrade would have disconnected every old trunk,
with its calls. Nodes therefore report their trunks' releases, and the leader waits for those too. A trunk that is down at that time is not
waited for.

A refused peer appears in `status`, so it must be authenticated first. Release 0.1.0 closes on any handshake version but 1, before its proof.
Keeping version 1 would leave its own log silent, and requiring 2 would leave it unauthenticated. A dialer therefore offers 2, which 0.1.0
logs, and a listener answers with the dialer's version, which lets 0.1.0 prove itself.

No writer depends on the active format yet, because 0.2.0 has only one.

## Unknown operations

A version in every entry detects only what its author remembered to announce. Refusing unknown fields needs no discipline, so replicas
now do that for entries and snapshots of all three kinds of group. A shard reads its entries in place, where the check is one comparison
per message. The contents of events and call states stay opaque bytes, and a new enum value is not detected; those need a new format.

## Conversion

Every stored change of 0.2.0 only adds fields, so the first step rewrites nothing, and uncommitted entries, locks and unpublished events
need no handling. It still raises the layout version, because 0.1.0 would skip those fields. Writing the version after a step would let the
old release open half-converted files, and writing it before would let the new one. So the identity holds the negated version meanwhile.

## The stored cluster

The generator drives real 0.1.0 processes through the public API. Its result is 0.6 MB: 496 retained events, 375 requests with their replies,
53 calls that are live at the end, 7 subscriptions and a recovery of every group.

- Hand-written expectations would test their author. One function observes the cluster instead, once under 0.1.0 and then under each
  build. Two restarts differed only in the random request ids of the observer's own hangups, which are now fixed.
- Outcomes expire after 15 minutes, so the test would have decayed. It moves the nodes' clocks back with the audit's preloaded library.
- A locked join needs a crash between two commits. The generator pauses the participant, sends the join, pauses the coordinator and resumes
  the participant. It then pauses the third node and sends one more command. An offline read of the logs showed that shard ending at
  index 114, 115 (the lock) and 116 (the uncommitted command) on the three nodes.
- No public read shows a pending release. The offline read found them in one snapshot and in three logs, and the test only requires that those open.

## On real processes

Six nodes and the simulator, created by 0.1.0. A build with the range 2 to 3 stood in for the next release.

| Step | Result |
| --- | --- |
| One node and the trunk stay on 0.1.0 | `incompatible`, two warnings, and one log line per peer on a new node |
| 0.1.0 starts on a converted directory | Exits with status 1 and names both versions |
| All nodes restart in turn on the next release | Format 2; "waits for trunk:simulator" |
| The trunk follows | Format 3 within 4 s |
| One node goes back to 0.2.0 | `incompatible`, with the reason in its own log |

Meanwhile two consumers each received all 1,209 commands' events once and in order.
