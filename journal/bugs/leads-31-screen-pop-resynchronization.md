# The screen-pop kept a stale card after a recovery

- **Found by:** an independent test of applications (a model), by reading.
- **Symptom:** A card stayed, or kept its old state, after `call.resynchronized`.
- **Cause:** The page ignored that event.
- **Fix:** The event removes the call's cards, and stores them again if the call is live.
- **Test:** "replaces or removes the cards of a resynchronized call" in `screen-pop.test.ts`.
