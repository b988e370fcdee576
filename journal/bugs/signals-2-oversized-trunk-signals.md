# A trunk's signal had no size limit

- **Found by** an independent test of signals and trunks (a model).
- **Symptom:** speech of 17 to 64 MiB stopped a shard's publication for good, stopped Java consumers, or caused endless elections.
- **Cause:** only the receiver of a frame checked a size, so each sender repeated the same frame.
- **Fix:** `TrunkClient.sendSignal` throws above 64 KiB, before it numbers the signal. The protocol cannot reject one signal, so a node that still receives
  one logs a warning and applies it without its content. The publisher truncates an event over 2 MiB that an earlier release saved to 65,536 characters.
  A gateway does the same when it renders one that is already in the feed.
- **Rejected:** publishing a saved large event in a message of its own, which frees the shard but stops every Java consumer.
- **Cost:** such a saved event loses the rest of its `text` or `user_data`.
- **Tests:** `TrunkTest.discardsContentOfOversizedSignalsAndAppliesLaterOnes` and `publishesSavedOversizedSignalTruncated`; `OversizedSignalsTest`.
