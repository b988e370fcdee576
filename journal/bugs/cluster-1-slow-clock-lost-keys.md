# A slow trunk clock made a gather drop keys

- **Found by:** an independent test of the cluster (a model).
- **How it showed:** With a clock 2.5 s slow, a gather collected `345` of `12345#`.
- **Cause:** The fix of J16 took every time before the start of a gather as a delay.
- **Fix:** The gather records whether the trunk had confirmed its earlier signals. If so, a time more than 1 s before the start counts. So does every key after the first that counted.
- **Cost:** Needs format 3. On the `manual` trunk, a plain gather counts a key that the client itself delayed.
- **Test:** `PrivacyTest.collectsKeysDespiteSlowTrunkClock`, and the expected failure `collectsFirstSensitiveKeyDespiteSlightlySlowTrunkClock`
- **Second fix:** Keys of a connected trunk are timed on [the cluster's clock](cluster-3-wrong-clock-unmasked-keys.md). `MaskingScenariosTest.gathersExactlyTheKeysAfterItsStart` shows it.
  It also showed a leak: with a wrong clock and a cut, a `#` from before a sensitive gather ended its masking.
- **Open:** With only `occurred_at`, a sensitive gather ignores leading keys that are dated before its start: by up to 1 s on a trunk of 0.2.0, and by any amount on the `manual` trunk.
  Such a key equals a delayed earlier one in every field, and counting that would end the masking too soon.

Release 0.4.0 fixes what remained: see [signal-order](../decisions/signal-order.md).
