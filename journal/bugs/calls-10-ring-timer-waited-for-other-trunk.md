# A ring timer waited for another leg's trunk

- **Found by** an independent test of call control (a model).
- **Symptom:** an agent on a healthy trunk rang for up to 180 s.
- **Cause:** all due timers of a call were one transition, which one unconfirmed leg withheld.
- **Fix:** the confirmed ring timers fire without the others.
- **Test:** `BillingScenariosTest.firesRingTimeoutWhileThatOfAnotherTrunkWaits`.
