# Offline callers kept the queue router's agents reserved

- **Found by:** an independent test of consumers and examples (a model).
- **Symptom:** Through a node with the roles `switch` and `gateway`, a healthy caller got no offer during an outage of other shards.
- **Cause:** Such a node answers the read of an offline call with its replica's last state. The router ignored `status`, and retried the refused transfer for the whole outage.
- **Fix:** It offers only an `active` call, and retries a transfer only after an unknown outcome. That alone still held the agent of a call that went offline during its offer: for the SDK's 30 s of retries, or for the whole outage after an unknown outcome. So an offer's requests have 5 s.
- **Open:** An unknown outcome holds the agent for the outage (an expected failure). Freeing the agent after the ring timeout caused http-3, and was undone.
- **Test:** `queue-router.test.ts`, with a call that is offline at its read and one that goes offline after it. `reservations.test.ts` has the unknown outcomes.
