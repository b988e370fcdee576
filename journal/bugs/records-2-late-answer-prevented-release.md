# A late answer still prevented a release

- **Found by:** an independent test of call records (a model).
- **Symptom:** A customer hung up during an outage, and a second agent answered 4 s later. If that answer arrived first, both agents stayed connected and billed.
- **Cause:** The fix of audit-5 covered only dialed parties of which at least two had answered, all of them late.
- **Fix:** `Releases` applies its usual rules a second time, without the answers from over 1 s after the hangup. An answer that lies in the future still counts: after a backward step of the owner's clock, the old rule released agents who were talking.
- **Cost:** On the trunk `manual`, a slow clock can make an answer just before the hangup look late.
- **Test:** `LateSignalTest.ignoresAnswersAfterDelayedHangupForRelease` and `keepsAnsweredAgentsAfterClockOfOwnerMovesBack`. The reference model has the wider rule too.
- **Open:** If a third party answered late and left before the hangup arrives, the others stay. The state keeps its departure but not its answer, and storing that was not tried. `releasesLateAnswersAfterThirdAgentHasLeft` is the expected failure.

Release 0.4.0 fixes what remained: see [signal-order](../decisions/signal-order.md).
