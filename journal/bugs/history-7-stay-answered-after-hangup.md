# A caller who hung up in the queue was reported as answered

- **Found by** an independent test of the call history (a model).
- **Symptom:** a stay had `abandoned: false` and a wait of 10 s, while its leg's bill had 2 s.
- **Cause:** the stay kept an answer that followed the delayed hangup.
- **Fix:** a stay whose leg ends before its answer closes as abandoned, unless that end is an estimate.
- **Test:** `LateSignalTest.abandonsStayThatIsAnsweredAfterHangup`.
