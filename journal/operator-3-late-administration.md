# A paused node ran an old administrative request

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** A node that resumed ran a `config` or `drain` that the CLI had finished elsewhere, which undid a later command and
expired every event.

**Cause:** A change had no precondition, so the node rebased it on the newest state.

**Fix:** The Java SDK, and so the CLI, sends the `state_version` that it read first, and `ChangePrecondition` refuses a change
that would have an effect on a later state. A change whose client has disconnected is dropped too, which covers older clients and
the creation of tokens. A revocation has no precondition, since a token id never returns. A request with no version whose
connection stays open, as through a proxy, can still run late.

**Cost:** One more request for each change, and a repeat if another change intervenes.

**Test:** `ControllerTest.refusesADelayedChangeThatWouldUndoALaterOne`.
