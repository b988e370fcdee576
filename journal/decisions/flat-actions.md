# Flattening the path of an action

**Problem.** At 25,000 events/s, the core threads of three switch nodes spent 84 µs per event. Of that, 46 µs went to commands and
signals outside replication, storage and publication. The goal was 25 µs and almost no allocation. Call logic also edited
Protocol Buffers by field number.

**Result.** Field numbers are confined to views, patches and writers. The core threads spend 5-14% less and a switch node allocates 12-13% less.
**The goal is missed by far: this path still allocates about 10 KB an event.** One later profile at the peak gave it 46 µs again, on a
machine whose speed varies by more than the gain.

## All changes together

Two clusters of 3+1 nodes ran `shift-change` at scale 0.2 with 15 consumers, at the same time on one 8-core virtual machine. One had this
entry's changes reverted. Neither had the last change of the next table. Each cell has three runs.

| Switch nodes, per event | Without | With |
| --- | --- | --- |
| Core threads, µs | 266, 258, 263 | 254, 242, 227 |
| Optimizing compiler, µs | 29, 27, 24 | 24, 21, 20 |
| Allocation, KB | 19.8, 20.1, 20.2 | 17.5, 17.7, 17.6 |
| Delivery p99, ms | 23, 29, 20 | 26, 22, 19 |

At scale 0.4 the pair saturated the machine. Each build then fell seconds behind in one of three runs. The other runs took 132 and 137 µs without
the changes, and 122 and 121 with them.

A closed loop sent `set_attributes` to the owner of about 320 calls, in the order without, with, with, without.

| Commands/s at one node | Without | With |
| --- | --- | --- |
| WebSocket, 2,048 in flight | 31,700 and 33,800 | 38,600 and 37,500 |
| WebSocket, 512 | 29,700 and 36,800 | 34,000 and 36,000 |
| HTTP, 2,048 connections | 14,900 and 15,000 | 15,800 and 15,300 |
| HTTP, 512 | 15,700 and 12,800 | 15,900 and 16,500 |

## Each change

No single change was ablated, since each is below the noise. These are shares of the core threads' profile, from one run
each. Replication changed between those runs.

| Change | Step | Before, % | After, % |
| --- | --- | --- | --- |
| Entries are decoded in one pass, and a follower copies their state part instead of retaining network frames | Applying on followers | 7.7 | 5.8-6.9 |
| Each replica keeps its total memory | The tick | 1.4 | 0.4 |
| Payloads are written straight into a reused event buffer | Commands, signals and joins | 17.6 | 16.6-19.0 |
| A trunk acknowledges a message's directives with one number | Trunk messages | 3.1-3.5 | 2.5-2.7 |
| `RequestObject` indexes JSON in place | Parsing | 1.6 | 1.0 |
| A command needs no task on its own thread | Command sockets | 3.0 | 2.5-2.7 |
| Only the deadlines of the next 2 s are ordered; agent ids skip the patterns for numbers | | 0.5; 0.3 | Not measured |
| An HTTP connection caches its token, and is read in rounds | Authentication, over HTTP | 1.3 | Not measured |
| The owner keeps no copy of a proposal | Allocation | 3.6 | Not measured |

## Wrong guesses and rejected options

| Idea | Result |
| --- | --- |
| Stage by stage: first load a batch's calls in short loops, so that their cache misses overlap | In alternating slots of 270 ms of one run, followers took 855 samples against 875, and signals 997 against 971 |
| The JVM's options hold this path back | The parallel collector with huge pages and default inlining: 73 µs against 84, in one run each. The profile kept its shape. |
| Only cold code is slow | At saturation with one command type, a command still took about 19 µs on its owner, 14 of them on this path |
| Patch a call once on its owner | Not built: the second patch is 0.3%, and swapping in the proposed copy would make every event leave a long-lived array |
| Hand-written codecs for commands, requests, replies and signals | Not built: generated code is an estimated 6% over a dozen messages, of which the largest is 1% |

## What remains

In the last profile, in % of the core threads: applying on the owner 10.1, commands 8.9, routing 6.6, applying on followers 6.2, signals 5.6, joins 4.5,
JSON 4.4, command sockets 2.7, trunks 2.5 and snapshot captures 1.4.

A follower's batch of about 0.3 ms runs in whichever cycle fills it, which can be just before a sync. Moving it to the idle part of a round may
shorten the tail, and was not tried.

**HTTP** reaches 40-50% of WebSocket's rate. It takes a read and a write per command, and those two system calls are about 27% of the saturated thread.

**A large conference.** The call context is part of the contract of release 0.1.0, so `call.joined` still lists every leg.

| Legs, each with an agent | The engine's join in a loop, µs | Stored, KB | JSON, KB | JSON after Zstandard, KB |
| --- | --- | --- | --- | --- |
| 25 | 44 | 3.8 | 8.5 | 1.2 |
| 250 | 274 | 35.6 | 79.5 | 8.2 |
