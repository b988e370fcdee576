# A transcript that followed the last key was saved in clear

- **Found by:** an independent test of call control (a model).
- **How it showed:** A card number that was spoken during a sensitive gather appeared in `speech.transcribed` if `#` was pressed before the transcript was ready.
- **Cause:** Only a command recorded when masking ended.
- **Fix:** The leg records the end of masking for every reason, and speech is compared with it. Keys need no comparison, because their numbers order them.
- **Cost:** Speech of the first second after masking is masked too. Needs format 3.
- **Test:** `PrivacyTest.masksTranscriptThatFollowsLastKey`
