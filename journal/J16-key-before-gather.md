# A delayed key counted toward the next gather

- **Found by:** a review of the known faults, and reproduced by an independent test of signals and trunks (a model).
- **How it showed:** A delayed `#` ended the next sensitive gather, so the card number was saved in clear.
- **Cause:** A gather did not store its start.
- **Fix:** It stores the start, and an earlier key does not count. A plain gather tolerates 1 s. See also [cluster-1](cluster-1-slow-clock-lost-keys.md).
- **Cost:** With a slow trunk clock, a sensitive gather misses a key typed within that error of its start. Needs format 3.
- **Test:** `PrivacyTest.ignoresKeyThatPrecedesGather`
- **Open:** On the trunk `manual`, a plain gather counts a delayed key from over 1 s before its start. `PrivacyTest.ignoresKeyOfManualTrunkThatPrecedesPlainGather` is an expected failure.
