# A rollback of all disks is silent (open)

- **Found by:** a review of the manual (a model).
- **Symptom:** The cluster serves at once and uses offsets again, so consumers skip events with no error.
- **Cause:** No node keeps evidence of the later state. Only the consumers do, and an offset does not name the run that assigned it.
- **Open:** No fix was tried. New offsets after every start of the whole cluster would detect it.
- **Test:** The expected failure `BackupTest.refusesAnOffsetFromBeforeARollbackOfAllDisks`
