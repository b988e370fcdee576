# A missing oldest segment expired its events everywhere

Found by an independent test of storage (a model).

## How it showed

A sequencer lost its oldest segment file and later led the feed. All five replicas then deleted 6,617 unacknowledged events.

## Cause

The store took the oldest file present as its start, and the leader committed that start as the floor that the size cap forces.

## Fix

The size cap's floor starts only at an offset with a reason: the committed floor, a copied checkpoint or a gap on every replica.
A replica whose first file starts above its floor serves no consumer and no checkpoint. Once the leader's floor shows that the events are
retained, it copies them.

Comparing with the replica's own floor was rejected: that is old until the log's replay ends, and a majority that wrongly
counted itself incomplete could never commit again. Cost: if every replica lost the file, the feed waits until all of them have said so.

## Test

`LocalDamageTest.leaderThatLostItsOldestSegmentExpiresNothing` fails without the fix. The class's two other tests of the oldest segment also
pass without it; they cover the paths that the fix changes.
