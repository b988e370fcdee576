# `tail` acknowledged what it failed to write

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** Each run on a full disk lost one event, and exited with 0.
- **Cause:** The handler returned normally after a failed write.
- **Fix:** The handler throws, and every command exits with 1 after a failed write. Java does not tell a closed pipe from a full disk, so `| head` gives that status too.
- **Test:** `CommandLineTest.failsAndAcknowledgesNothingIfItCannotWrite`.
