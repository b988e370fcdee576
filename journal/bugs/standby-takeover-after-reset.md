# A standby takes over from a live instance after a connection reset

- **Found by:** an independent test of the SDKs (a model), as a lead.
- **Symptom:** After resets, 11 of 30 consumer groups repeated 5 to 291 events.
- **Cause:** The holder had 0.3 s to reconnect, unless it was 2 s behind with its acknowledgments. A connection younger than 2 s never counted as behind.
- **Fix:** A balanced holder has 2 s whenever an event that it may have received is unacknowledged. Otherwise a takeover repeats nothing.
- **Cost:** After a crash or stop of an SDK instance with unacknowledged events, a standby starts after 2 s instead of 0.4 s.
- **Test:** `StandbyTest.waitsForTheReconnectOfAnInstanceWithUnacknowledgedEvents`.
