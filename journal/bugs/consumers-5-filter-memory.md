# Streams' filters fill the heap

- **Found by:** an independent test of consumers and SDKs (a model).
- **Symptom:** 7,900 streams with 3,100 values each hung a gateway (consumers-5). A mass disconnect of overlapping filters stalled others for up to 10 s (consumers-6).
- **Cause:** No budget covered a stream's filter, and a removal from the index was linear in the filters that share a value.
- **Fix:** Applications share 512 MiB for filters, and get 429 beyond their part. The index uses linked hash sets.
- **Test:** `LoadTest.refusesLargeFiltersOnlyToTheApplicationThatHasUsedItsBudget` and `FilterLimitsTest`.
