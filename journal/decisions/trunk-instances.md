# A trunk as a set of instances

## The problem

A restart of a trunk's one process ended 20 of 20 calls. A second process with the same file took over the first one's connections, back and forth, and all 40 calls
ended. No alert fired, because the only one counted timeouts. Each shard loop also polled each trunk every 200 ms, and every loop got every answer.

## Decisions

These were chosen by argument. The rejected options were not built, so they have no numbers.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Identity | A random id for each process. A duplicate is simply a second instance. | Configured names with an epoch each: a copied file makes two processes fight again, and the epoch needs the controller. |
| Connections | The node adds the process id to the peer id | A new peer id in the handshake: a node of 0.3.0 would derive another key from it. |
| Who has a leg | The entry that creates it, so a leg is dialed once at no extra commit | A claim by the first instance that gets the directive: a commit and a round trip before each dial |
| Fencing | An epoch for each leg, in an entry with no event | Raising the directive version instead: a posted signal's `sequence` would map to a version that is too high, which unmasks input. |
| A handoff | The sender stops serving, and the receiver adopts by compare-and-set | The owner moves the leg at the sender's request: the receiver's reports would cover a leg that it does not know yet. A sender that keeps serving: its late signals need a second path. |
| The end of a drain | `STOPPED` is a promise to apply no directive, so legs in transit are assigned again | A quiet period: an entry can commit after any period, as in a failover. |
| Kill or cut | A connection that closes while it works means a death, after 3.5 s without a relayed message. Silence keeps `trunk_timeout`. | One short timeout when there is another instance: redundancy would then end calls that a single process keeps through a 5 s pause. |
| Progress | One request a second from one loop, which the instance answers every 200 ms | Reports only to nodes that have its legs: a join brings a leg to a node with a stale watermark, and its figures become estimates. |
| Unknown names | A list in the controller, which `add-trunk` and a first connection extend | Rejecting any trunk that is not connected: a restart of the only instance would reject calls that can wait for it. |

By count, an idle link of a node with four loops carried about 45 messages a second, and now carries about 11. It is still one link for each pair of node and instance.
`InstanceScenariosTest` measures about one request a second for each node. A report no longer lists delayed legs beyond 8,192, its scan runs less often as the backlog grows, and an
ownership message that changes nothing no longer scans the backlog. The share of the thread that reports take under overload, which was 60%, was not measured again.

## Wrong guesses

- The first version waited 3.5 s for an adoption after every restart, and six scenarios of billing failed, which expect the hangups within 2 s. A closed connection together with a later
  process of the same name is strong evidence, so 1.2 s suffices unless the adapter asks for more. A node that has never heard of the dead instance takes its name from the shard's log.
- The checker called an estimate needless if all legs were on one trunk. With two instances, one can be unreachable, and no event shows it. A history now says when that is possible.
- Several instances exposed an older bug, since the simulation had never had two connected trunks. A key counted after its gather's timeout while the call's earlier end waited for the other trunk.
- A first send window had one queue for each node, so the signals of an offline shard delayed a healthy one. Each shard now has a small reserve.
- The simulator exited on SIGTERM if it knew no other instance, but it learns of one only with its next heartbeat. An independent test lost every call in two of three rounds.
- Random faults expose four of the five planted bugs, by seed 51. The one in the adopter's watermark runs in a fixed scenario, because a random adopter knows no earlier hangup.

## Measurements

Each is one run at `4761c2ca`, on a quiet machine with 32 cores.

| Run | Result |
| --- | --- |
| `trunk-instances.test.ts` with 10,000 calls on simulator processes, while `shift-change` ran on the same cluster | Two processes handed off 5,015 and 7,679 legs in 1.5 and 2.0 s. All 10,451 bills were exact and equal to the phones' records. The longest talk of 30 s took 30.47 s, since a timer stops during its handoff. |
| The same, with SIGKILL | The hangups of exactly that process's 5,000 legs had arrived after 3.96 s. |
| `trunk-failure`: 40,232 live calls and 25,136 events/s, with the instances inside the generator | No violation and no failed action. The stall was 133 ms at the duplicate, and 344 ms in the restart, which took 13.4 s for two instances of each trunk. A pause and a cut of 5 s stalled for 5.3 and 6.1 s. |
| The same, with a kill of half of the legs | The nodes had ended them after 4.93 s, which leaves little margin to 5 s. 3.5 s of that is the wait for relays. 8,121 estimates were final. |

The limit `stall_ms` includes the whole run even with `fault`, so that workload's two stall limits were reported as missed, at 6,054 ms.

Two earlier runs were on a busy machine. In `tools/audit/test/slow/trunk-instances.test.ts` with 300 calls, a rolling restart of two processes left 494 of 494 bills
exact and equal to the phones' records. The hangups of a killed process's 150 legs had arrived after 3.8 s.

`trunk-failure` at scale 0.08, with all processes on three contended cores and a generator that was 372 ms late, had no violation, and ended the lost legs after 7.7 s. It failed
all the same, because the generator then counted the steps of the lost legs' peers as failures.

These were repeated once at 9e976abf. The rolling restart handed off 5,040 and 7,531 legs in 1.3 and 1.9 s, with 10,475 exact bills, and a killed process's 5,000 hangups had arrived after 4.1 s.
`trunk-failure` stalled for 162 ms at the duplicate and 424 ms in the restart, and ended the killed legs after 4.4 s; its generator was 22 ms late at p99.
