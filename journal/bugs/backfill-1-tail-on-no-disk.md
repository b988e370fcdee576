# A backfilling voter's snapshot replaced the only copy of a tail

- **Found by:** a review of the code (a model), and then reproduced in the simulation.
- **Steps:** A and C commit entries, and C loses power before it has stored their events. B is rebuilt from a checkpoint within those entries, votes and compacts. A loses its disk, and B sends C a snapshot.
- **Symptom:** C discarded the entries, whose events B had not copied yet. The review expected every earlier cursor to expire. In the test the feed stayed without a leader instead, since C could never fill its gap.
- **Cause:** The safety argument counted an entry in a voter's log as a copy of its events, but a snapshot drops that entry, and its sender no longer had to hold them.
- **Fix:** A snapshot names the last index of each term. Its receiver commits the entries that this proves, applies them, syncs their events, and only then installs it.
  The test fails without the proof, and without the sync.
- **Rejected:**
  - Applying only through the stored commit index. A follower saves that at its ticks, so the last 100 ms would still be lost.
  - A backfilling leader that sends no snapshot, or does not compact. The first stops the feed, and the second has no bound.
  - Voting only after the copy, as in release 0.3.0. A rebuild then leaves two voters for as long as a day of events takes to copy.
- **Cost:** A replica that returns far behind replays its log before it takes the snapshot, and copies that much less. No replica backfills until format 4 is active, since earlier snapshots lack the indexes.
- **Tests:** `LogTailTest`, and `BackfillTest.votesAndServesBeforeItHasEveryEvent`, which now also wipes the leader's disk.
- **On real processes:** One run, with three sequencers that held 1.5 GB, beside `steady --scale 0.03`, all on two shared cores. A follower with an empty disk voted 40 s after its start, with 1.1 GB still to copy.
  The leader's disk was then deleted too. Both were rebuilt 71 s later, the checker passed, and all three replicas served the same 83,710 events.
