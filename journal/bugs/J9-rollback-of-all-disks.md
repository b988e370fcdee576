# A rollback of all disks is silent (a limit)

- **Found by:** a review of the manual (a model).
- **Symptom:** The cluster serves at once and uses offsets again, so consumers skip events with no error.
- **Cause:** No node keeps evidence of the later state. Only the consumers do, and an offset does not name the run that assigned it.
- **Attempt:** A leader that had not served since its start moved all offsets to a new base, as a recovery does. The lost offset then got 410. But each
  ordinary restart of all nodes renumbered the retained events, and `RestoreTest.continuesMovedDirectoriesWithTheirCallsAndOffsets` failed. An application that skips
  repeats by their offsets would handle events twice after a power failure, which is the worse bug, so the change was undone.
- **Limit:** No node can detect the rollback, so the guarantees state it. A design could only treat every full restart as one. Only the new events may get new offsets. That needs holes in the feed, for every reader and cursor. A rolled-back cluster
  has the same bytes as one that lost power at the snapshot, so the holes would follow every full restart. Backups and selective acknowledgments take
  offsets to be consecutive.
  Neither holes nor new call numbers at each restart were attempted; the latter alone would not stop consumers from skipping events.
- **Test:** The expected failure `BackupTest.refusesAnOffsetFromBeforeARollbackOfAllDisks`
