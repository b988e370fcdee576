# A command overtook the keys of a healthy trunk

- **Found by:** an independent test of timers (a model).
- **Symptom:** While the peer's trunk sent no reports, `stop_gather` and `hangup` reported only the first key, and a timeout of 2 s took 9 s.
- **Cause:** The first key used up the call's wait, and the command was queued ahead of the other keys. The timer waited as long as the peer was reachable.
- **Fix:** Keys do not wait (timers-1). A gather's timer waits for peers for at most 3.5 s of the owner's service.
- **Cost:** A timeout can overtake a peer's hangup that is delayed for longer (audit-4).
- **Test:** `GatherDeadlineTest.delaysNoKeyForPeer` and `BillingScenariosTest.timesOutGatherWhileReachablePeerLacksSignal`
