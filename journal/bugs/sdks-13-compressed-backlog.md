# A compressed backlog exceeded 2 MiB in Java

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** A slow consumer buffered up to 62 MiB.
- **Cause:** All frames of a read were decompressed before the limit was checked.
- **Fix:** The limit is also checked after every 512 KiB of decompressed content. While the consumer does not read, its connection keeps the remaining frames compressed, and later messages and the close wait behind them.
- **Cost:** One copy of each frame that waits.
- **Test:** `CompressedBacklogTest`.
