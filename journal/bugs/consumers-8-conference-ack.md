# An acknowledgment by conference id saves nothing

- **Found by:** an independent test of consumers and SDKs (a model).
- **Symptom:** It got 200, and the events came again.
- **Cause:** No code validated the keys of `calls`, and the search accepts an id that it does not find, since a repeat must be harmless.
- **Fix:** A key that is no call id gets 400. A conference id is not resolved, because a sequence belongs to one of its calls.
- **Test:** `SubscriptionJsonTest`.
