# Over a slow link, a rebuild never finished

- **Found by:** the audit (a model), on links whose emulator also lost packets. The simulation shows it with no loss.
- **Symptom:** At 1 MiB/s on each link, a rebuilt sequencer copied 91 of 203 events, and no more in the next 32 s. In the audit, its routes to both sources changed every few seconds for five minutes.
- **Cause:** A link that carries one chunk of 1 MiB delivers no message meanwhile, so it looks inactive, and its nodes change to a relay. The receiver then drops the chunk as overtaken.
  The timeout of [storage-8](storage-8-slow-link-copy.md) grows only with late replies, and the repeated request had the same size. The route changes are inferred from the audit's log; the test shows only that smaller chunks end the stall.
- **Fix:** A request names the size of its chunks. A transfer that fails after two timeouts in a row quarters it, and a finished one doubles it.
- **Rejected:** Doubling after each reply. A checkpoint of many chunks would grow them until one is dropped, and start again.
  Shrinking after timeouts although the transfer finishes: `ReplicaRecoveryTest.copyFinishesAlthoughEverySegmentLosesAReply` failed, because more chunks meet more random losses.
- **Test:** `SlowLinkRebuildTest`.
