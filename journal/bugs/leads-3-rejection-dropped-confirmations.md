# One rejected signal dropped the confirmations of earlier ones

- **Found by:** a review of the trunk client (a model).
- **Symptom:** A signal was saved, its acknowledgment was lost, and the leg's release overtook the next signal. `TrunkClient` then never reported the first one as saved. No event was lost.
- **Cause:** A rejection did not name its signal, so the client dropped all unconfirmed signals of the leg.
- **Fix:** `SignalAck.rejected_sequence` names it, and the client resends the earlier ones.
- **Cost:** 2 bytes a rejection. A node of 0.2.0 sends no number, so its rejection still drops all.
- **Test:** `PhoneSimulatorTest.resendsOnlySignalsBeforeRejectedOne`
