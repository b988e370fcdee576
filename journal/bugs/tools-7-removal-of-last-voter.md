# `remove-node` took calls offline

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** Calls went offline during a removal. It repeats if the old switch nodes are removed before their replacements have started.

**Cause:** A node that is being removed stops serving. The check for a remaining majority read the placement, which already named voters
that had never run.

**Fix:** Leaders report their shards' actual voters. Removing the last running, undrained one is refused temporarily, so the command waits,
and draining it fails.

**Cost:** One round of reports before each drain or removal.

**Test:** `ControllerTest.refusesToEvacuateTheLastServingVoterOfAShard`.
