# The screen-pop stopped once its offset had expired

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** It kept an ended call's card, and showed no new one.
- **Cause:** It read one snapshot only.
- **Fix:** A failed stream clears the cards, and `cursor_expired` starts again from a snapshot.
- **Test:** `screen-pop.test.ts`, in Chromium.
