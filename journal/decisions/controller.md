# The controller

**Problem.** Membership, placement, drain marks and tokens need one agreed state, but calls must continue without it, and
any node must accept an operator's request.

## Distributing the state

| Option | Result |
| --- | --- |
| Nodes poll the controller's leader | A second replication protocol, and a delay before a revoked token stops working |
| Every node is a learner of the controller group (chosen) | No new protocol; a change reaches every node in one commit |

A log alone was not enough. A restarting node needs its peers' addresses for the witness check, which runs before any
group opens, and it must authenticate requests while the controller has no majority. So each node also saves the newest
state as a node-wide value. It uses the tokens in that copy only after the witness check, or a restored backup would
revive revoked tokens.

## Changing the state

The first design forwarded requests such as "drain switch-2" to the leader. The network may duplicate and delay
messages, so a late copy could drain a node again after its undrain, or restore a revoked token. Instead, the node that
receives a request computes the resulting change, and the change applies only to the version it was computed from. That
also removed every reply message: the node sees its own change arrive in the log. The placement is part of the change,
so a later release can change the planner without replicas disagreeing.

## Moving leaders and replicas

A central balancer would need every group's progress, and SIGTERM could not hand off while the controller is down. So
the state holds only each group's voters in order of preference, and each leader moves its own groups toward that.

## Copysets

The planner is greedy: usable nodes first, then distinct failure domains, then the lowest replica count, then the fewest
new peers. With 192 shards and 24 or 96 nodes it produces disjoint triples, so a node batches all its replication to two
peers. The cost is that a failed node's calls go to two nodes, each of which then owns 1.5 times its share. Random
placement would spread that load, but a node would send about ten times as many messages at 24 nodes, and nearly any two
failures would take some shard offline.

## A drain whose partner crashes

The [audit](audit.md) saw such a drain take 17.5 s. With one of three voters down, stopping the drained node would cost its shards their majority, so the drain
must wait. In that audit a restarted node needed 8-14 s to become ready, and an earlier run with 16-19 s had the partner down for 6 s, which accounts for the time.

`ControllerTest` now crashes the partner during the handoff. All shards still move to the third node, and the drain returns within 250 ms of the partner's readiness,
so there is no other wait. Replacing the partner's replicas at once was rejected without a trial: it copies every shard to avoid a wait that stalls no call.

The fault was in the reporting: `drain` printed "0 calls" with no reason until its 60 s timeout. It and `status` now name the awaited voter.
