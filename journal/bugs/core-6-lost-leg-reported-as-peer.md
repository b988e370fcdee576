# A lost leg had the reason `peer_hangup`

- **Found by** an independent test under faults (a model).
- **Symptom:** after a trunk's restart, only the first of a call's lost legs had `trunk_lost`.
- **Cause:** each acknowledgment ended one leg, which released the others.
- **Fix:** the legs that a trunk reports as unknown within one tick end together.
- **Cost:** they end up to 100 ms later, with the same bill.
- **Test:** `BillingScenariosTest.endsEveryLegOfRestartedTrunkAsLost`.
