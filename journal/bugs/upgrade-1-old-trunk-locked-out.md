# A short disconnect during the upgrade locked out a trunk of 0.2.0

**Found by:** an independent test of upgrades (a model).

**Symptom:** With every node upgraded, a pause of 8 s of the old trunk let the format rise to 3. The trunk was then refused, and
all its calls ended with `trunk_lost`.

**Cause:** The format waits only for connected trunks, and every peer had to support it.

**Fix:** Format 3 does not change the trunk protocol, so a node counts a trunk of format 2 as supporting it, and names format 2 in
its answer, which that trunk checks too. Remembering disconnected trunks was rejected, since a restart of the nodes forgets them.
A later format that does change the trunk protocol needs such a record in the controller's state.

**Cost:** An old trunk no longer delays format 3, which ends the possibility of a downgrade.

**Test:** `PeerNetworkTest.servesATrunkOfFormat2WhileFormat3IsActive`.
