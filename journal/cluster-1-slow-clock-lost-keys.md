# A slow trunk clock made a gather drop keys

- **Found by:** an independent test of the cluster (a model).
- **How it showed:** With a clock 2.5 s slow, a gather collected `345` of `12345#`.
- **Cause:** The fix of J16 took every time before the start of a gather as a delay.
- **Fix:** The gather records whether the trunk had confirmed its earlier signals. If so, a time more than 1 s before the start counts. So does every key after the first that counted.
- **Cost:** Needs format 3. On the `manual` trunk, a plain gather counts a key that the client itself delayed. **Still open:** a sensitive gather ignores leading keys that are dated up to 1 s before its start, or by any amount on the `manual` trunk. No progress report covers them, and counting an earlier key would end the masking too soon.
- **Test:** `PrivacyTest.collectsKeysDespiteSlowTrunkClock`, and the expected failure `collectsFirstSensitiveKeyDespiteSlightlySlowTrunkClock`
