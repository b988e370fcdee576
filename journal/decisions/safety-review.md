# An independent review of stages, relays and partitions

## Problem

Lanes, reused buffers, relays and partitioned subscriptions arrived together. The simulation runs lanes one after another, gave every
receiver bytes that stayed valid, and does not run the SDKs. The audit knew nothing of partitions.

## Checks and results

| Check | Result |
| --- | --- |
| Reading the code that a lane or a helper thread can reach | No shared write was found. |
| Real processes with every stage divided | No violation in 1.7 million events over TLS with 8 faults, nor in 0.5 million with 14 other faults and the audit. The build had parts of 2 µs, three threads, and a first part that waited for a helper. |
| Overwriting a transient message after its simulated delivery | No receiver retains one. The simulation now always does this. |
| The audit's new rule `partition_order` | No violation in 146,909 events with an ancestor in another partition. A build that dropped the dependencies of an omitted join had 324 in 30 s. |
| Reading the SDKs against "nothing is repeated" | A Java consumer with `parallelism` repeated 2,296 of 30,458 events while six instances replaced each other. It now repeats none. |
| Removing 17 safety checks, one at a time | The tests of the same module missed 10. All now have a test. |

The tenth is the wait of `Proposer.confirmLeadership` for committed entries to be applied. Its callers read only the proposed state and the
backlog, which is updated at the commit, so no reply was found that depends on it. The most serious of the nine was a snapshot that an owner captures between
a commit and the stage that applies it. Without its check, the snapshot would lack a saved entry.

## The Java consumer

A stop acknowledged only the offset before the first unhandled event, while other calls had run ahead of it. One option was to run the
skipped handlers before stopping, but one slow call could then delay a stop for a whole buffer of events. The consumer instead acknowledges those calls
by sequence, as the TypeScript SDK does. It does so only when it stops, so running costs nothing more.

## Wrong guesses

- A node's publication to itself is delivered after `send` returns, without a copy. It is safe, because each publication has its own array.
- A scanner at its limit skips the purge for an acknowledgment that follows another within 200 ms. It does not stall, because the gateway
  passes it the cursors twice a second anyway.
- Two full runs of `every-command` do not fit into 32 GB. The kernel ended one. The other passed, with stalls of up to 46 s.
