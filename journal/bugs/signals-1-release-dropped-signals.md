# A release dropped earlier digits and speech

- **Found by** an independent test of signals and trunks (a model).
- **Symptom:** after an outage, a peer's hangup or a timer released a leg before its earlier digits arrived, and those were confirmed with no event.
- **Cause:** a trunk's progress counted only answers, holds and hangups.
- **Fix:** a report has a second age, for signals of every type, and every release waits for it (`SignalProgress`). One age for both purposes would have let a delayed digit shorten estimates. Two waiting hangups are compared by their own times, because each one's report is early by a network delay, and they would wait for each other.
- **Cost:** a round trip for a release whose cause is over 700 ms old, or whose leg rings or has a gather.
- **Test:** `BillingScenariosTest.appliesDelayedDigitAndSpeechBeforeRelease`, and the seeded `DelayedCallsTest`.
- **Second fix:** a signal that a release still overtakes was confirmed, because the call could not tell it from a repeat. The call now keeps each released leg's last number (`ReleasedLegs`, about 30 bytes a leg), and the trunk gets `leg_unknown` (`confirmsNoSignalThatReleaseDiscards`).
