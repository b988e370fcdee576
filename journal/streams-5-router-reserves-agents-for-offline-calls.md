# Offline callers kept the queue router's agents reserved

- **Found by:** an independent test of consumers and examples (a model).
- **Symptom:** Through a node with the roles `switch` and `gateway`, a healthy caller got no offer during an outage of other shards.
- **Cause:** Such a node answers the read of an offline call with its replica's last state. The router ignored `status`, and retried the refused transfer for the whole outage.
- **Fix:** It offers only an `active` call, and retries a transfer only after an unknown outcome.
- **Test:** `queue-router.test.ts`, with a call that is offline at its read and one that goes offline after it.
