# A ring timer overtook the caller's earlier hangup

- **Found by:** an independent test of calls (a model).
- **Symptom:** After an outage, a dialed leg ended by `ring_timeout` 5 s after its caller had hung up, with no `estimated`.
- **Cause:** The timer waited only for the legs that it releases.
- **Fix:** It also waits for the other parties of reachable trunks. If one is unreachable, the bill is an estimate, and so is that of a party who may have waited for the ringing leg (`LateSignalTest.estimatesBillOfCustomerWhoMayHaveWaitedForTarget`).
- **Test:** `BillingScenariosTest.ordersRingTimeoutAfterEarlierHangupOfCaller`
