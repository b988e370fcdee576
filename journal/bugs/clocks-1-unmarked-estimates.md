# Some figures that closed during a trunk cut were not marked as estimates

- **Found by:** an independent test of clocks (a model).
- **Symptom:** A phone answered or hung up during a cut, and a `blind_transfer` or the hangup of a leg followed 5 s later. The other party's bill, the queue stay or the recording was 5 s too long, with no `estimated`.
- **Cause:** `CallEditor.isEstimatedThrough` read only the parties that its own call still had. The target of a split lacks those of the other target, and a stay outlasts a canceled offer.
  A release that `Departures` moved from a delayed hangup to a later join or departure counted as exact.
- **Fix:** The targets of a split use the parties of its source. A stay stores the mark when an unconfirmed party leaves its call. What a delayed hangup ends over 700 ms after its own time is an estimate.
- **Cost:** Some figures that are right have the mark too, such as the bill of an agent who was bridged to a caller who had hung up.
- **Test:** The five tests of `BillingScenariosTest` whose names end in `UndeliveredHangup` or `UndeliveredAnswer`, and `LateSignalTest.estimatesRecordingThatEndsAfterDelayedHangup`
