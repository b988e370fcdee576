# TypeScript instances behind one slow TLS URL never settled

- **Found by:** a review of the SDKs (a model), by reading.
- **Symptom:** With a round trip of 450 ms, two instances took four partitions from each other 13 times in 48 s, and repeated 14 of 139 events.
- **Cause:** A request on a new TLS connection takes three round trips. Each of six attempts closed its connection after 400 ms, so an acknowledgment took longer than the partition's session timeout.
- **Fix:** An attempt gets at least five times the recent minimum response time, but no more than 1.5 times the slowest response or 5 s. The same run then had 6 assignments and no repeat. Java needed no change, because it keeps an unanswered attempt open: 6 assignments and no repeat.
- **Cost:** Until its first response a client does not know the link, so its first connection can still take 3.6 s longer. While every response is slow, a failover from a frozen gateway is slower too.
- **Test:** `deployments.test.ts`: "once a stream has shown that its only URL is slow, a reconnect and a request each take one attempt".
