# A disk's replacement lowered the size cap

Found by an independent test of recovery (a model).

## How it showed

With disks of 4 GiB, 4 GiB and 256 MiB, replacing a large one expired 64 MiB of unacknowledged events.

## Cause

A replacement removes the old voter before it promotes the new one. The majority of two voters includes the small disk.

## Fix

The cap follows the larger of two majorities: that of the current voters and that of the desired ones. Cost: a lower cap applies only once the change has ended.

## Test

`LocalDamageTest.unfinishedChangeOfVotersDoesNotLowerTheSizeCap`
