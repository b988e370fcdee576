# Speech after a delayed terminator was masked

- **Found by:** a review of the code (a model).
- **How it showed:** After an outage, speech from 3 s after the `#` of a sensitive gather was saved as `X`.
- **Cause:** The masking ended at the receipt of the key.
- **Fix:** The closing event has the time at which the key was typed. Needs format 3.
- **Test:** `PrivacyTest.savesSpeechThatFollowsDelayedTerminator`
