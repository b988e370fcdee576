# A deleted index directory stopped the gateway

- **Found by:** an independent test of recovery (a model).
- **Symptom:** After `history/` was deleted, the next search ended the process.
- **Cause:** Only a bad checksum started a rebuild, not a missing directory.
- **Fix:** An I/O error while the directory is missing starts one too.
- **Test:** `CallHistoryTest.rebuildsTheIndexAfterItsDirectoryIsDeleted`.
