# The arrival order of two hangups decided the bills

- **Found by** an independent test of call control (a model).
- **Symptom:** after an outage, a dialed leg was billed 12 s too long, or a third party and the recording 12 s too short.
- **Cause:** a hangup that released nobody did not wait for other legs, and the state had no time of the last departure.
- **Fix:** a hangup waits for the earlier signals of all legs of its call. If it cannot, the call keeps the latest departure, and a later delayed hangup releases no peer before it (`Departures`). Both checkers and the reference model derive the same time from the events.
- **Cost:** up to 20 bytes in a call's state, in format 3. If the caller's trunk is unreachable for over 3.5 s, a dialed leg that hangs up meanwhile is still billed until its own hangup.
- **Test:** `DelayedCallsTest`, `LateSignalTest.releasesLastPartyAtLaterDeparture`.
- **Second fix:** that bill is now an estimate. Its exact end is still in the unreachable trunk when the event is due (`BillingScenariosTest.estimatesBillOfLegThatUndeliveredHangupMayRelease`).
- **Open:** the estimate is never corrected (`LateSignalTest.endsDialedLegAtUndeliveredHangupOfCaller`, an expected failure).

Release 0.4.0 fixes what remained: see [signal-order](../decisions/signal-order.md).
