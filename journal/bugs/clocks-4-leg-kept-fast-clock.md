# A leg kept a fast trunk clock after its correction

- **Found by:** an independent test of clocks (a model).
- **Symptom:** The trunk's clock was 8 s ahead at the start of an inbound leg, and was then corrected. A hangup that a cut delayed by 6 s was billed 6 s late, with no `estimated`.
- **Cause:** `TrunkLeg` kept its highest clock offset for the leg's life, so that a clock that moves back shortens no bill.
- **Fix:** The leg's clock follows the wall clock back as far as the cluster's time. It stays at or above the offset of the last billed signal, because the owner shifts later signals by that signal's error.
- **Cost:** One field per leg in the trunk. The offset does not decrease while the leg has an unconfirmed signal, or before the trunk knows the cluster's time.
- **Test:** `BillingScenariosTest.billsDelayedHangupAfterFastTrunkClockIsCorrected`
- **Second fix:** A hangup that was dated by the fast clock and delayed by more than its error still lengthened the bill. The trunk's estimate of the cluster's time is only a lower bound,
  so it cannot tell a fast clock from a slow link. Progress requests now carry an upper bound from a round trip, and a leg uses that bound if the wall clock exceeds it by 0.5 s.
  This costs 18 bytes a request and report, and needs a trunk and a majority of switch nodes of 0.3.0. `billsHangupOfFastTrunkClockThatIsCorrectedDuringCut` shows it.
