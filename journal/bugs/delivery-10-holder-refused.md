# The holder of a subscription is refused as superseded

- **Found by:** an independent test of delivery (a model).
- **Symptom:** After a seek and a connection as a standby, the instance's reconnect got 409 `consumer_superseded`.
- **Cause:** Its id stayed among the superseded ones if the previous holder had no id.
- **Fix:** In format 3, that list does not apply to the current holder. This also covers the state that 0.2.0 has saved.
- **Test:** `SubscriptionsTest.acceptsTheReconnectOfAnInstanceThatTookTheSubscriptionAgainAfterASeek`.
