# A lower `max_event_disk_percent` freed nothing without a leader

Found by an independent test of recovery (a model).

## How it showed

Three sequencers with full disks restarted. Lowering the setting freed no byte, and the feed stayed down.

## Cause

Only the leader derived the majority's disk size, and exhausted voters elect none.

## Fix

With no leader, replicas report their disks to all members, and an exhausted one derives the cap itself.
The first attempt reported only to the voters, and the test, which has a learner, still failed. Cost: one small message to each member a second while there is no leader.

## Test

`FullDiskTest.lowerCapFreesDisksThatAreTooFullToCommit`
