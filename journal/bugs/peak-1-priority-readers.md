# Consumers of many applications never catch up

- **Found by:** an independent test of the peak load (a model).
- **Symptom:** 300 consumers with a token each and up to 60 s of lag fell further behind. With one token they caught up in 21 s.
- **Cause:** Each application had a priority reader, so all readers had equal shares and never met on one scan.
- **Fix:** A loop has one priority reader, and a second for the other applications only if the first one's has most of the readers. An unconditional second one ran ahead of the first, and cost 1.8 times the reads.
- **Test:** `LoadTest.readsABacklogForManyApplicationsAboutAsOftenAsForOne` counts page reads. The original case needs more cores than were available, and was not run again.
