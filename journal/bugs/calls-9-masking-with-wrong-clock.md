# A wrong trunk clock unmasked delayed input

- **Found by:** an independent test of call control (a model).
- **How it showed:** Digits typed 300 ms before `stop_gather` were saved in clear with a clock 60 s behind or 900 ms ahead.
- **Cause:** Masking used the billed time, which replaces an impossible time by the receipt and has no margin.
- **Fix:** A time within 1 s after the end counts as masked, and an impossible time does so for 60 s. Masking every impossible time was rejected: a leg with a wrong clock could never gather again.
- **Cost:** A key typed in that margin is lost to the next gather. Needs format 3.
- **Test:** `PrivacyTest.masksDelayedInputDespiteClockError`
