# A live conference never runs an id again

**Problem.** A conference keeps its latest 64 KiB of outcomes, and those of the last 15 minutes. An expired UUIDv7 leaves its time behind, and gets 410.
Any other id left nothing. A `dial` that was resent after 16 minutes and 8,000 commands created a second leg.

| Option | Memory for each id | Result |
| --- | --- | --- |
| Never expire such an outcome | 30 bytes or more, and about four times that with its index and snapshot | The first outcome. But joins are exempt from the limit on outcomes, so it is unbounded, and the limit then refuses UUIDv7s too. |
| A Bloom filter | About 2 bytes | New commands get 410 at random |
| Answer 410 to every unknown id of that kind after the first expiry | None | A conference of 700 commands stops working for such a client |
| Keep the sorted 64-bit keys, up to 500,000 (chosen) | 8 bytes | Exact. A full set refuses unknown ids of that kind, except a hangup that can still take effect. |

Only the last was built. The array is immutable and is merged once for each expiry, about once a minute, so a snapshot shares it. A flag in the entry turns it on,
because replicas of release 0.3.0 must reach the same state.

**Left open.** A retry that changes its address to another conference, after a party of an overflowed one has moved there, can still run again (cluster-4).
Marking that party's call as overflowed fixes it. But a party that rejoins its own conference would then make it refuse new ids for 15 minutes, again and again.
