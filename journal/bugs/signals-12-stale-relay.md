# An owner picked a relay whose own link was cut

- **Found by** an independent test of signals and trunks (a model).
- **Symptom:** a trunk that always reached a node got estimated bills, and a dead one counted as reachable for 6 s.
- **Cause:** a node relayed a heartbeat for 2.5 s after its last message.
- **Fix:** it does so for 600 ms.
- **Test:** `TrunkTest.takesNoHeartbeatFromRelayWhoseOwnLinkIsSilent`.
