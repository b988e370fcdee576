# Streams that are behind are never balanced

- **Found by:** an independent test of the peak load (a model).
- **Symptom:** One gateway kept 300 lagging streams while two others had none.
- **Cause:** Only live streams were candidates for a move.
- **Fix:** Streams that are catching up are candidates too. Those that wait for their consumer are not, since another gateway would not help them.
- **Test:** `StreamBalancerTest.movesStreamsThatNeverCatchUp`. The original case needs more cores than were available, and was not run again.
