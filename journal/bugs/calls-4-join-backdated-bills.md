# A join backdated the bills of healthy legs

- **Found by** an independent test of call control (a model).
- **Symptom:** a join with a call whose `max_duration` timer waited for a trunk cut a bill of 21 s to 3 s.
- **Cause:** the join accepted a source past its deadline, and a release could precede the join.
- **Fix:** such a join is rejected, and no peer is released before the join or split that created its call. Making joins wait was rejected: across shards, the awaited signal is behind the join's own lock.
- **Test:** `LateSignalTest.rejectsJoinOfCallPastItsMaxDuration` and `releasesJoinedLegNoEarlierThanJoin`.
