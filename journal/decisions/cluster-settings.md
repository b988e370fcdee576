# Cluster settings

## Problem

Each node read every value from its own `node.yaml`, and three wrong results followed on 31d7896. A gateway with another
`cluster.shard_count` hashed retried creations to other shards, so 20 request ids made 35 calls. A new `creation_micros` changed the meaning of the
bucket numbers in stored snapshots, which made 40. Retention followed the file of whichever sequencer led, so one restart expired 69,865 events.
The size cap also followed that leader's disk.

## Options

| Option | Result |
| --- | --- |
| Refuse a peer whose values differ | No value could change without a full stop. Not built. |
| Store each value in the group that uses it | A change is not atomic over 192 shards, and there is nothing to show. Not built. |
| Store the values in the controller, and let leaders log their effect | Chosen. Every node already follows the controller and keeps a copy of its state. |

A state machine never reads a setting, because replicas learn of a change at different log indexes. The feed's leader logs a floor, and a
shard's owner logs the lifetimes. The shard count needed no new state: it is the number of shard placements.

## Seeding

Writing the values at `init` would not cover a cluster from 0.1.0, or files that are edited between `init` and the first start. So the
controller's leader fills in each missing key once, with the greatest value in the members' files. The greatest loses nothing that any file promised. A default counts
only on a node whose role acts on the setting; otherwise the switch nodes' 24 hours would override one hour on all sequencers.

The first version did not wait for lost members. That was wrong: if the switch nodes started five minutes before the sequencers, the
default would have replaced a longer retention. Seeding now waits for every member that is not being removed, and `status` names it.

A sequencer that was down during a change could lead the feed with its stored, shorter retention. The leader therefore expires nothing unless
it is following the controller. The cost is that segments grow while the controller has no majority.

## Keys

The 81 keys were the components of the modules' records. They remain under `internal`, undocumented, because tests shrink them. Rejecting a key of 0.1.0
with its new name needs the same table as translating it, so the table translates.

## Measured

On six processes, 0.1.0 created 20 calls and stopped. Two sequencers' files then got a retention of 1 s, and the third a shard count of 5 instead of 6.

| Step on the new release | Result |
| --- | --- |
| A sequencer with 1 s leads | The retention is 24 hours, and no event expires |
| Retry through the gateway with 5 shards | 20 calls |
| Rolling restart with another `creation_micros`, and retry | 20 calls |
| Lifetime to 48 hours, and retry | 20 calls |
| Lifetime to 2 s, 20 more calls, back to 24 hours, and retry all | 40 times 410 |
