# The assistant hung up a transferred customer

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** It played its menu to the agent, and transferred the agent's leg.
- **Cause:** A call keeps its `queue` after a transfer, and the assistant reacted to every leg.
- **Fix:** It reads the call before each command, and serves only a leg that is the only party and has no `agent_id`. That costs one read for each command.
- **Test:** `assistant.test.ts`.
