# A large snapshot delays other consumers (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** With 400,000 calls they were up to 5 s late. See [the earlier work](feed-leader.md).
- **Evidence:** Those runs had ten times the peak's calls and events. At the peak, one run with whole snapshots had seconds with a p99 of 250-1,200 ms, but its generator was short of CPU too.
- **Conclusion:** Delivery never waits for a replay, but competes with it for cores, which a deterministic test cannot show. A delay at the peak is neither shown nor excluded.
