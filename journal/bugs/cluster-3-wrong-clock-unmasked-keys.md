# A delay hid a wrong trunk clock from masking

- **Found by:** an independent test of the cluster (a model).
- **How it showed:** Keys that arrived 6 s after `stop_gather` were saved in clear with a clock 5 s ahead, or 60 s behind after a delayed `unhold`.
- **Cause:** Masking trusted every possible time, and a correction that included a delay.
- **Fix:** A leg remembers an impossible time during a gather or after masking. Its input is then masked for 60 s after the masking ends.
- **Cost:** Such a leg gathers no key in those 60 s. Needs format 3.
- **Test:** `PrivacyTest.masksDelayedKeysAfterKeyWithImpossibleTime` and `masksDelayedKeysAfterClockCorrectionFromDelayedSignal`
- **Second fix:** A clock that is ahead went undetected if no signal of the leg had shown it. A connected trunk now adds the cluster's time to each signal. It derives that
  from the nodes' progress requests and its monotonic clock, so the time can be early by a link's delay, but not late. Masking then ignores `occurred_at`, and needs no 60 s rule.
  Masking by signal number was rejected: during a cut it would also mask every key after `stop_gather`. The cost is 9 bytes a signal. `MaskingScenariosTest.masksExactlyTheInputBeforeStopGather` shows it.
- **Open:** A signal of the `manual` trunk, or of a trunk of 0.2.0, has only `occurred_at`. If the clock is 6 s ahead and the delay is 6 s, the switch receives the same bytes at the same time as
  for a prompt key of a correct clock, which it must not mask. The expected failure `PrivacyTest.masksDelayedKeyOfFastClockThatNoSignalHasRevealed` shows that case.

Release 0.4.0 fixes what remained: see [signal-order](../decisions/signal-order.md).
