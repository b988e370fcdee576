# A compressed backlog exceeds 2 MiB in Java (open)

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** A slow consumer buffered up to 62 MiB.
- **Cause:** All frames of a read are decompressed before the limit is checked.
- **Fix:** None yet.
- **Test:** The expected failure in `CompressedBacklogTest`.
