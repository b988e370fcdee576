# A recovery was confirmed and recovered nothing

**Found by:** an independent test of recoveries (a model).

**Symptom:** If one node answered late, `POST /v1/recovery` returned 200 with an empty plan, and the feed stayed down.

**Cause:** An empty plan succeeded before its id was compared.

**Fix:** The id is compared first, and a plan that is empty while a node does not answer gets 409.

**Test:** `RecoveryTest.refusesPlanThatIsEmptyOnlyBecauseANodeDoesNotAnswer`.
