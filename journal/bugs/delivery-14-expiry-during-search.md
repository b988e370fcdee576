# History showed ended calls as active

- **Found by:** an independent test of delivery (a model).
- **Symptom:** While retention advanced, a search returned ended calls as `active` and not truncated.
- **Cause:** The search had applied a call's first events, and dropped its later ones, which had just expired.
- **Fix:** It then discards the applied events too, so the call is truncated or absent.
- **Test:** `CallHistoryTest.reportsNoEndedCallAsActiveWhileItsEventsExpire`.
