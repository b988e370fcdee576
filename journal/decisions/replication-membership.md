# Removal, rebuilding and witnesses

These decisions came from working through failure cases, before any test ran.

## A removed replica drops its log but keeps its storage id

If it is added again, it has an empty log under an identity that an outdated configuration still counts as a voter. Two
such replicas could elect a stale node. A new storage id per removal would force a rebuild of all the node's other groups,
and an id per replica would add a third part to every member. Instead the replica stores the committed position of its
removal, and neither votes for nor campaigns with a log that ends earlier.

A delayed removal message is ignored by a replica whose log extends beyond the message's position. A leader promotes only a
learner that has acknowledged the entry which added it, so such a message can never erase a voter's log.

## The witness check covers the whole node

A check per group would let a node serve some groups while another lacks a majority. But the groups share one log: the first
write raises the position, and an old disk would then overtake the evidence against it. So the node waits. The cost is that
a restarted node stays out of all its groups while a majority of one of them is down.

The questions and answers ride on heartbeats instead of their own messages. That removed the retries, and made the check
continuous: a witness that returns late still stops a rolled-back node.

A disk with no groups waits the full second, because it may be a backup from before the node joined them.

## Recovery makes one node the only voter

Rewriting the members on each survivor would need the same edit on several machines. With one voter, the usual membership
changes add the rest. The term jumps by 10,000, so that no term of the lost voters is reused.
