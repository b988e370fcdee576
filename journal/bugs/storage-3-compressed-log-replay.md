# Replaying a compressed log exhausted the heap

Found by an independent test of storage (a model).

## How it showed

A log of 14.5 MB held 1.1 GB of events. Each gateway ran out of memory at every start.

## Cause

The log's bounds count compressed bytes. The cache's bound refused only new entries, not those that the log already held.

## Fix

`Applier` asks the state machine before each entry, and the feed pauses at 96 MiB of unwritten events. Cost: such a replay runs at the speed of the event store.

## Test

`CatchUpTest.replayPausesWhileTheStoreCannotWriteItsEvents`
