# Sequencing, holdback and subscription operations

## Where a full holdback queue stops a shard

A published range covers several entries and does not mark their boundaries.

| Option | Result |
| --- | --- |
| Refuse a whole range if one event would be held | Deadlocks: two ranges can each hold the source that the other's join waits for |
| The leader decides before it proposes | Needs a speculative second copy of the holdback state |
| **Every replica decides while applying, event by event** | Chosen |

A shard's position is its last complete index plus a count of events taken after it, so a resent range may have other
boundaries. The untaken event that committed first has no unreleased dependency, so it always passes. The test with a
capacity of 0 covers this. The capacity rides in each entry, or replicas with different settings would diverge. The cost
is that the refused part of a range is replicated twice.

Parsing the message, encoding the entry, parsing it again and sequencing took 0.51-1.0 µs of CPU an event in nine runs
(600,000 events of 275 bytes, 40,000 live calls, 2% joins, one action a range, a machine at load 29 on 8 cores). The
budget at 250,000 events/s is 4 µs, which replication and the network share. Capturing the state took 0.6-1.3 ms.

Progress reports to owners wait up to 50 ms. No event waits for one, and sending at each commit would cost a socket write
per owner. In an [ablation](ablations.md) at 25,000 events/s, the leader sent 60 reports a second instead of 1,702-1,750 to 3 owners, and 480 instead
of 14,267-14,415 to 24.

## Forwarded operations

The network may repeat or delay a message, and a repeated `seek` or `delete` is destructive. Request ids would need a
table with expiry, and process ids would need an order. Instead the state counts the batches applied for each node, and
a batch names the count that it expects. One batch is in flight, which also groups acknowledgments under load. There is
no reply message: the sender computes the result when it applies the entry. Linearizable reads are empty operations in
the same batches.

## The clock

The first version stamped entries with the leader's wall time, and dropped time samples that lay in the future. Writing
its test showed that both directions lose data: a clock a day ahead expires everything at once, and one a day behind does
so when it is corrected. The feed now counts elapsed monotonic time, and each leader continues from the last entry. Time
during which every replica was down is not counted, which only lengthens retention.

The age rule is checked against the cursors when its entry applies. Checking when proposing would let the floor pass a
`seek` that committed in between.

## Blocks instead of events

The first design took ranges as protobuf messages, parsed each event's call id, and kept every live call's last sequence in
a table. With 192 shards a range held one action, so the cost per range was a cost per event. Every snapshot of the feed, one
per 32 MiB of log, also cloned and sorted that table.

| How a join knows that its source is complete | Result |
| --- | --- |
| A table of every live call's last sequence | A cache miss per event, and 400,000 entries in each snapshot |
| The source's shard publishes a marker when it prepares | Not built: aborts need markers too, and a prepare has no events |
| **The join names an index of the source's shard** | Chosen: the state is one index per shard, plus the held events |

The index is the shard's last one when it answers the prepare, so it committed before the join, and waits form no cycle. It
may lie after the source's last event. That makes the partial ranges of the first section deadlock: a join could wait for an
index inside a range that is itself paused. So a publication now marks every entry, with five varints, and an entry is taken
or refused whole.

The table had a second use: after a gap, it suppressed `call.resynchronized` for calls that had lost nothing. Every live call
of that shard now gets one.

**The gain at 25,000 events/s was not measurable.** Three core threads used 0.79 cores before and 0.83 after (one run each, on one
machine, with a mock publisher). They spend it on system calls and wake-ups per commit; sequencing is now 5% of the leader's
profile. The gain is at high rates: a follower's core thread used 0.28-0.32 cores at 50,000 events/s before, and 0.34 at 250,000 after.
Replication changed between those two runs too, so both sequencers were later timed alone, on a million events with no join, alternately on a busy
machine. Parsing and sequencing an event fell from 721, 433 and 408 ns to 142, 128 and 138 with 40,000 calls, and from 480, 718 and 697 to 129, 199
and 137 with 400,000.

The encoded event was not made smaller. Over half of it is application data, and compression removes most of the repeated
ids at the rates where size matters.

## Acknowledgments in one commit

300 consumers that acknowledge once a second caused 300 commits a second on a quiet feed. An acknowledgment now waits for the next
multiple of 20 ms on the wall clock, unless its subscription was in the previous batch: a consumer that waits for each one would otherwise
get 50 a second. In `quiet`, one run each and 30 s after the start, the servers went from 1.75 cores to 1.41.
