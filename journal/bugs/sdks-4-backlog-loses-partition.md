# A consumer with a backlog lost its partition

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** A drain, a gateway's death or a proxy's timeout caused a takeover and repeats.
- **Cause:** The consumer had not read the end of its stream, and the cluster freed the partition despite its keepalives.
- **Fix:** Acknowledgments keep a balanced consumer's recorded connection. Reconnecting at `connected: false` was rejected, because a standby acts sooner. Cost: a consumer with a backlog that ends is replaced after 2 s, or 5 s if an acknowledgment was in flight, instead of 0.4 s.
- **Test:** `StandbyTest` and `SubscriptionsTest`.
