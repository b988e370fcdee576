# Two faults around a change of partitions (changes-5)

## A consumer stopped for good

- **Found by:** an independent test of the promises (a model), on real processes.
- **Symptom:** A consumer of partition 3 connected while a change from 4 to 2 partitions became active. It got `superseded` with the reason `delete`, which means that it must not reconnect.
- **Cause:** The change followed the connect in one entry of the log. `StreamRegistry` then found no such partition, and took that for a deleted subscription.
- **Fix:** If the subscription exists, the stream gets `closing`, and its next connection 404 `partition_not_found`.
- **Test:** `SubscriptionChangeTest.letsAConsumerReconnectWhosePartitionIsRemovedRightAfterItsConnect`.

## A test that could wait forever

- **Symptom:** "running instances follow changes of the partitions" in the TypeScript SDK's `consumers.test.ts` once waited 60 s for 6 partitions, on a busy machine.
- **Cause:** The test was wrong. It required `lag_seconds < 0.5` under traffic, but each partition acknowledges once a second. If their times are spread over that second, one of them is always further behind.
  Eight copies at once reproduced it within 30 s: in each state that was read, all partitions were connected and acknowledging, with lags of 0.16 to 0.99 s. The fault above was a wrong guess, since a shared partition reconnects after `superseded`.
- **Fix:** After each change, the test waits until every partition has acknowledged an event that followed it. That is stricter about progress, and depends on no timing.
