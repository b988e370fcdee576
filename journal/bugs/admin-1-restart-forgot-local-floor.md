# Sequencers that restarted after a lowered cap on full disks stopped the feed

**Found by:** an independent test of administration (a model).

**Symptom:** Full replicas had deleted segments past the committed floor. After a restart with more space, two of three answered 503, and once the
feed stayed without a leader when the third returned.

**Cause:** Their floor was only in memory. The deletion then looked like a lost file, so each replica accepted no entry while it waited for a copy.

**Fix:** A finished deletion leaves the empty file `events/deleted-before-OFFSET`. A replica takes that floor again if the leader lacks those events too, and
the leader commits it. Letting such a replica report the events as missing was rejected: one that is still replaying its log would report the same,
and could make a new replica abandon retained events.

**Cost:** One more listing of the directory for each deletion.

**Test:** `FullDiskTest.majorityThatDeletedPastTheCommittedFloorServesAfterARestart`.
