# A delayed key counted toward the next gather

- **Found by:** a review of the known faults, and reproduced by an independent test of signals and trunks (a model).
- **How it showed:** A delayed `#` ended the next sensitive gather, so the card number was saved in clear.
- **Cause:** A gather did not store its start.
- **Fix:** It stores the start, and an earlier key does not count. A plain gather tolerates 1 s. See also [cluster-1](cluster-1-slow-clock-lost-keys.md).
- **Cost:** With a slow trunk clock, a sensitive gather misses a key typed within that error of its start. Needs format 3.
- **Test:** `PrivacyTest.ignoresKeyThatPrecedesGather`
- **Second fix:** On the trunk `manual`, a plain gather took a key from over 1 s before its start for one of a slow clock. It now ignores that key once the leg's clock is [verified](clocks-5-delayed-manual-unhold.md)
  (`ignoresKeyBeforePlainGatherOnceManualClockIsVerified`). If that clock then steps back, the gather misses the keys that are typed within the step, less 1 s, of its start.
- **Open:** No fix is possible before the leg's first prompt signal with `occurred_at`. A key that is 2 s late equals, in its bytes and its time of receipt, the first key of a clock that is 2 s slow, which must count (cluster-1).
  `PrivacyTest.ignoresKeyOfManualTrunkThatPrecedesPlainGather` is an expected failure.

Release 0.4.0 fixes what remained: see [signal-order](../decisions/signal-order.md).
