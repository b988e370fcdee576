# A gateway's restart delays a standby

- **Found by:** an independent test of consumers and SDKs (a model).
- **Symptom:** A takeover took 10 to 11 s instead of about 6.
- **Cause:** The leader's timer ended when the gateway returned, and the new process began another session timeout.
- **Fix:** The new process ends its predecessor's unbalanced connections 1 s after it first serves. A balanced one keeps the session timeout, on which its consumer's lease relies.
- **Test:** `StandbyTest.startsNoSessionTimeoutForAnUnbalancedConnectionOfThePreviousProcess`.
