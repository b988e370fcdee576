# Instances superseded each other after a change to one partition

- **Symptom:** Running instances kept sharing partition 0, but a restarted one took it at once, and got the holder's unacknowledged events again. The next one to start stopped it.
- **Cause:** An SDK learns that a subscription is shared only from the refusal of a stream that names no partition, and one partition gave none.
- **Fix:** The state remembers `had_partitions`, and the gateway keeps refusing a request with `Callswitch-Sharing: auto`. The header spares curl, the SDKs of 0.3.0 and consumers with an `afterOffset`.
  Reading the subscription before each first connection would add a request to every stream of a storm. Judging by the holder's `balanced` fails once all instances restart together.
- **Test:** "instances that start after a change to one partition still wait for each other" in `consumers.test.ts`.
