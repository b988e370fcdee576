# Queue and recording commands overtook a delayed hangup

- **Found by** an independent test under faults (a model).
- **Symptom:** `dequeue`, `enqueue` and `stop_recording` closed a stay or recording long after the caller had hung up.
- **Cause:** only commands that change a bill waited for earlier signals.
- **Fix:** these commands and `stop_gather` wait too.
- **Cost:** they take up to 3.5 s when a trunk has just become silent.
- **Test:** `BillingScenariosTest.appliesDelayedHangupBeforeCommandThatClosesStayOrRecording`.
- **Second fix:** a stay or recording that closes without a party's signals has `estimated: true` (`estimatesStayAndRecordingThatCloseWithoutTrunk`).
- **Open:** the estimate is never corrected (`LateSignalTest.endsRecordingAtUndeliveredHangup`, an expected failure).

Since [signal-order](../decisions/signal-order.md), what remains is a limit that [the guarantees](../../docs/applications/guarantees.md#8-each-signal-once-one-hangup-a-leg) state.
