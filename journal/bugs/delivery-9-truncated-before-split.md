# A complete journal page was marked truncated

- **Found by:** an independent test of delivery (a model).
- **Symptom:** A page that ended just before `call.split` had `truncated: true`.
- **Cause:** The split's own sequence counted as part of the page.
- **Fix:** A page with `has_more` is judged by its last event.
- **Test:** `SegmentLogTest.reportsNoTruncationOfAPageThatEndsBeforeASplit`.
