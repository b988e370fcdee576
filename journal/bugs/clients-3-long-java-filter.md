# A Java filter of about 900 agent ids failed

- **Found by:** an independent test of the SDKs (a model).
- **Cause:** The SDK repeated the parameter's name for each value, which exceeded the request line's 16 KiB.
- **Fix:** It separates the values by commas. A filter whose values alone exceed that limit still gets 413, and needs a subscription.
- **Test:** `SubscriptionRequestsTest`.
