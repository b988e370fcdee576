# A merged conference repeated a command after an overflow

- **Found by:** an independent test of the cluster (a model).
- **How it showed:** After 17,000 commands to one conference, a `dial` that was resent to the conference which absorbed it created a second leg. A resent `hangup` of a leg got 409.
- **Cause:** Every conference id ignored an overflow of conference commands, although only one stores their outcomes. Every `hangup` was exempt.
- **Fix:** The ancestor ids name that conference, and only its id ignores the overflow. A `hangup` of an absent leg is not exempt.
- **Cost:** The absorbing conference answers 410 to unknown ids that are no UUIDv7 until the overflow expires.
- **Test:** `AncestorIdTest.repeatsNoCommandOfOverflowedConferenceInAnotherConference`
