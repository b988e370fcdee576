# A paused node ran an old administrative request

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** A node that resumed ran a `config` or `drain` that the CLI had finished elsewhere, which undid a later command and
expired every event.

**Cause:** A change had no precondition, so the node rebased it on the newest state.

**Fix:** The Java SDK, and so the CLI, sends the `state_version` that it read first, and `ChangePrecondition` refuses a change
that would have an effect on a later state. A change whose client has disconnected is dropped too, which covers older clients and
the creation of tokens. A revocation has no precondition, since a token id never returns.

**Cost:** One more request for each change, and a repeat if another change intervenes.

**Test:** `ControllerTest.refusesADelayedChangeThatWouldUndoALaterOne`.

**Second fix:** A request with no version whose connection stayed open, as through a proxy, still ran after the pause. A node that was paused for
over 2 s now refuses such a change for 2 s, if the cluster changed during the pause. The answer is 409, since a proxy would repeat a 503 on another node.
A new request in those 2 s is refused too. The test is `refusesAChangeWithNoVersionAfterAPauseOnlyIfTheClusterChanged`.

**Open:** A request with no version that waits in a proxy or in the network has the same bytes and arrival time as a new one, so no node can tell them apart.
Requiring the version would break every program that follows the manual of 0.2.0.

**Expected failure:** `ControllerTest.refusesADelayedChangeWithNoVersionWhoseConnectionStaysOpen`.
