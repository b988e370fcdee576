# Some figures that close during a trunk cut are not marked as estimates

- **Found by:** an independent test of clocks (a model).
- **Symptom:** A phone answers or hangs up during a cut, and a `blind_transfer` or the hangup of a leg follows 5 s later. The other party's bill, the queue stay or the recording is 5 s too long, with no `estimated`.
- **Cause:** `CallEditor.isEstimatedThrough` reads the parties of its own call, and the target of a split lacks those of the other target. The state also does not record that an earlier departure or join was an estimate (`Departures`).
- **Fix:** None yet. The targets of a split need the parties of its source, and the state needs that mark.
- **Test:** The four expected failures with this id in `BillingScenariosTest`. None covers a recording that ends at the estimated hangup of the other party.
