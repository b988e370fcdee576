# A merged conference repeated a command after an overflow (open)

- **Found by:** an independent test of the cluster (a model).
- **How it showed:** After 17,000 commands to one conference, a `dial` that was resent to the conference which absorbed it created a second leg. A resent `hangup` of a leg got 409.
- **Cause:** Every conference id ignored an overflow of conference commands, although only one stores their outcomes. Every `hangup` was exempt.
- **Failed attempt:** The ancestor ids named that conference, and only its id ignored the overflow.
  Conferences that exchange parties then answered 410 to new commands, which `ConferenceChurnTest` showed. That is worse, so it was undone.
- **Test:** The expected failure `AncestorIdTest.repeatsNoCommandOfOverflowedConferenceInAnotherConference`
