# A delay hid a wrong trunk clock from masking

- **Found by:** an independent test of the cluster (a model).
- **How it showed:** Keys that arrived 6 s after `stop_gather` were saved in clear with a clock 5 s ahead, or 60 s behind after a delayed `unhold`.
- **Cause:** Masking trusted every possible time, and a correction that included a delay.
- **Fix:** A leg remembers an impossible time during a gather or after masking. Its input is then masked for 60 s after the masking ends.
- **Cost:** Such a leg gathers no key in those 60 s. Needs format 3. A clock that is ahead still goes undetected if no signal of the leg has shown it.
- **Test:** `PrivacyTest.masksDelayedKeysAfterKeyWithImpossibleTime` and `masksDelayedKeysAfterClockCorrectionFromDelayedSignal`
