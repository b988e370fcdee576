# Fixed-width records for calls

**Problem.** The action path costs about 25 µs an event, and [two](flat-actions.md) [attempts](staged-actions.md) at local changes gained 5-14% each. The remaining idea was another layout of the
state: fixed-width fields instead of an encoded message that is indexed for each action and patched.

**Result. It was built for one action, and not adopted.** That action's state part becomes 2.3 to 3 times faster, but this is 1.6 to 5 µs, of the 73 to 150 that the servers spend on an event.

## The experiment

`FlatLayoutExperiment`, in the commit "Time a speech signal on encoded calls and on fixed-width records", runs speech signals from the call's lookup until three replicas have applied the entry. One variant is the product's `CallEngine`, `WireEntry` and `ShardState`.
The other has a record of 128 bytes in one array: the sequence, each leg's signal number and masking flag, and the event's constant fields, already encoded. Both write the same event, byte for byte.
The flat variant omits the backlog, deadlines and memory accounting, so it overstates the gain. The variants alternate in one process with a node's JVM options, on a busy machine. Cells are the
thread's CPU time in the round at the 10th percentile, in µs an event, for three slots or their range.

| Calls; events in a round | Encoded | Flat |
| --- | --- | --- |
| 200, always in the cache; 400 | 1.7-1.8 | 0.25 |
| 13,000; 400 | 2.7, 2.8, 2.8 | 1.1 |
| 107,000, as at 200,000 events/s; 400 | 5.8, 2.9, 3.0 | 1.2 |
| 13,000; 25, with a pause of 3 ms, as at 25,000 events/s. Two runs. | 5.0-6.1; 8.3-8.6 | 1.9; 3.4 |
| Allocation, KB | 4.0 | 0.5 |

A profile of the switch nodes' event loops agrees. All indexing, reading and patching of encoded messages is 11% of it, generated Protocol Buffers code 7%, hash maps 6%, Netty 7% and the kernel 15%.
Half is the switch's own logic, in which no method has 1%.

The price would be a second encoding of every field of a call, since snapshots, joins, events and gateways need the message, and a conversion of formats 1 to 3. For the frequent signals alone, it would be a second
implementation of their rules, for about 1% of `shift-change`'s CPU.

## Other variants in the same harness

| Change | Encoded, µs | Decision |
| --- | --- | --- |
| Followers load 32 entries' calls before they apply them | 2.9-3.1 with 107,000 calls, and 2.9-3.1 with 13,000 | No gain, as [before](flat-actions.md). The guess was that it had failed only because those calls fit in the cache. |
| Forced inlining of `WireReader.read*` and `WireWriter.write*` | 1.6 instead of 1.8, with 200 calls | Too little for a JVM option that names classes |
| The JVM's default inlining | 1.4-1.5 instead of 1.8 | It [costs the compiler more](node-jvm-data-path.md) in a node's first minutes. |
