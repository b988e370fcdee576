# A replica that knew no peer gave up its missing events

Found by an independent test of recovery (a model).

## How it showed

A rebuilt gateway with an old snapshot, or a recovery's seed with one wrong bit, logged that no replica holds the events. The intact copies then expired.

## Cause

The copier asked only the members of its local log and the leader. All members of an empty list have the same gap.

## Fix

It also asks every gateway and sequencer of the topology, and abandons a gap only while it follows the controller's leader.
Refusing only the empty list would have missed an old snapshot with two members, and stopped a feed with one replica for good.
The first version made `recover` hang: a seed with a gap did not campaign, so no other node opened its store. The only voter now leads
despite a gap.

Cost: a gap on every replica is not abandoned while a gateway is down or the controller has no leader.

## Test

`LocalDamageTest.onlyMemberCopiesFromAGatewayThatIsNoMemberYet` and `onlyVoterWithAGapLeadsAndAddsTheNodesThatHoldItsEvents`
