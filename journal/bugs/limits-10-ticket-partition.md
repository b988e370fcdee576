# A ticket acknowledged another partition

**Found by:** an independent test of limits and security (a model).

**Symptom:** A WebSocket with a ticket for partition 0 acknowledged partition 1, whose consumer then missed those events.

**Cause:** An acknowledgment's `partition` field overrode the stream's partition for every credential.

**Fix:** With a ticket, an acknowledgment of another partition gets `forbidden`.

**Cost:** None.

**Test:** "a ticket acknowledges only its own partition" in `tools/audit/test/contract/credentials.ts`.
