# Two estimates were never corrected

- **Found by:** 2 of 3,000 simulation seeds.
- **Cause 1:** A delayed hangup released a leg at a later departure, and that leg's own watermark was behind. Its bill ended at the watermark, and counted as final,
  although the trunk's record moves its end to the departure. It is now corrected (`BillCorrectionsTest.correctsUnconfirmedLegThatDelayedHangupEndsAtLaterJoin`).
- **Cause 2:** A peer hung up, and a target failed over 1 s later. The state does not show whether the target rang at the hangup, so the replay cannot tell when the leg was alone.
  The replay now treats that failure like a later join or departure: it ran with the leg connected, so the leg ends no earlier
  (`BillCorrectionsTest.endsCallerAtFailureOfTargetThatFollowedTheUndeliveredHangup`). The checker requires the correction.
