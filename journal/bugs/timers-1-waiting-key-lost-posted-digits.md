# A key that waited for a peer lost the posted keys behind it

- **Found by:** an independent test of timers (a model).
- **Symptom:** With the agent's trunk cut, a `manual` caller typed 1234 in time, and the gather reported 1.
- **Cause:** Since the second fix of audit-4, a key waited for the peer's trunk. The client posts its next key after the response, so a timeout or command ran first.
- **Fix:** No key from before the call's end waits. It fires an earlier ring timer only if that needs no report from a trunk.
- **Cost:** A key can again finish a gather after a peer's delayed hangup (audit-4).
- **Test:** `GatherDeadlineTest.delaysNoKeyForPeer`, which replaces a test that expected the wait.
