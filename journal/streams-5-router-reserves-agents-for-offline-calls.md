# Offline callers kept the queue router's agents reserved

- **Found by:** an independent test of consumers and examples (a model).
- **Symptom:** Through a node with the roles `switch` and `gateway`, a healthy caller got no offer during an outage of other shards.
- **Cause:** Such a node answers the read of an offline call with its replica's last state. The router ignored `status`, and retried the refused transfer for the whole outage.
- **Fix:** It offers only an `active` call, and retries a transfer only after an unknown outcome. That alone still held the agent of a call that went offline during its offer: for the SDK's 30 s of retries, or for the whole outage after an unknown outcome. So an offer's requests have 5 s, and its retries end after the ring timeout. If the transfer takes effect when the call returns and the agent is busy, the router hangs up the ringing leg.
- **Cost:** If the agent answered but no event of that left the shard, the agent's phone can get a second offer. The router cannot tell that case from a lost transfer.
- **Test:** `queue-router.test.ts`, with a call that is offline at its read and one that goes offline after it. `reservations.test.ts` has the unknown outcomes.
