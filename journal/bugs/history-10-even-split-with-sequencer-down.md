# In an even split with one sequencer down, neither half serves

**Found by:** an independent test of faults under load (a model).

**Symptom:** Four switch nodes split two and two, with one sequencer on each side and the third down, served 0 of 60 calls.

**Cause:** Each half reaches a minority of the sequencers, so it assumes that the other half serves.

**Open:** The half with the lowest id sees the same whether the third sequencer is down or in the other half. It would have to serve in the
first case and must not in the second. So a rule can only choose between this outage, two halves that serve, and a serving half whose events
cannot be delivered. Remembering that the sequencer was down before the split does not help: it can restart in the other half, unseen.
Two serving halves would break a safety promise, and in this outage no event could be delivered anyway, so the rule is unchanged.

**Expected failure:** `SwitchMajorityTest`.
