# A merged conference repeated a command after an overflow

- **Found by:** an independent test of the cluster (a model).
- **How it showed:** After 17,000 commands to one conference, a `dial` that was resent to the conference which absorbed it created a second leg. A resent `hangup` of a leg got 409.
- **Cause:** Every conference id ignored an overflow of conference commands, although only one stores their outcomes. Every `hangup` was exempt.
- **Failed attempt:** The ancestor ids named that conference, and only its id ignored the overflow.
  Conferences that exchange parties then answered 410 to new commands, which `ConferenceChurnTest` showed. That is worse, so it was undone.
- **Fix:** A conference's overflow counts against the conference that absorbs it, because only then is a client told to change the id that it addresses. A `hangup` is exempt only for the call or a live leg.
- **Cost:** New commands to the absorbing conference need a UUIDv7 until that overflow expires.
- **Open:** If only a party moves, a command that a client resends to that party's next conference can still run again. Refusing it is the failed attempt.
- **What an exact fix needs:** The retry does not name its first address, and no bounded summary can tell it from a new command. So the lineage would keep the ids of its omitted conferences,
  and each new command would first ask all of them. That adds a hop, lets an offline shard stop other conferences, and must keep pipelined commands in order. It is not built.
- **Avoided by:** [addressing the leg](../decisions/following-commands.md) (`FollowingCommandTest.repeatsNoCommandAfterItsLegLeavesAnOverflowedConference`).
- **Test:** `AncestorIdTest.repeatsNoCommandOfOverflowedConferenceInAnotherConference`, and the expected failure `repeatsNoCommandOfOverflowedConferenceAfterOnePartyMoves`
