# Paging a journal by conference id missed events

- **Found by:** an independent test of the clients (a model).
- **Symptom:** After a join between two pages, events of both calls were missing, with `truncated: false`.
- **Cause:** Each page resolved the id again, and applied the old call's sequence to the new call.
- **Fix:** Both SDKs and the console continue with the first page's call id. A gateway cannot know which call a sequence is of, so it refuses `after_sequence` above 0 with a conference id.
- **Test:** `JournalReaderTest.rejectsAConferenceIdWithASequence`, `RequestErrorTest`, `retries.test.ts` and `console.test.ts`.
