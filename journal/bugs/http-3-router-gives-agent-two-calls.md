# The queue router gave an agent two calls

- **Found by:** an independent test of the examples (a model).
- **Symptom:** After switch nodes were paused for 27 s, an agent had two answered calls.
- **Cause:** A fix of streams-5 freed the agent of an undecided offer, who may have answered it.
- **Fix:** The agent stays reserved until the outcome is known.
- **Cost:** That case of streams-5 is open again.
- **Test:** `reservations.test.ts`.
