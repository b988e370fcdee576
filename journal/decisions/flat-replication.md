# Encoding an entry once

**Problem.** An entry was encoded once for each follower and once on each disk, and each append and reply was three Protocol Buffers objects.
Cached entries survived collections. `replication-commit-path.md` had found no gain in flat headers alone.

| Part | Chosen (`9c96c64`) | Rejected, by reasoning only |
| --- | --- | --- |
| Entry | The log's record, unchanged, is also the wire format. Followers copy it. | A new disk format, which needs a conversion |
| Cache | The newest 16 MiB of the log, in reused chunks, addressed by location | Slices of new arrays, which the collector must copy |
| Appends and replies | Views of a reused buffer, in one sequence with the other messages | A second queue, which reorders them |
| Ticks | After a commit, when the round is over | 32 timers per tick |
| Acknowledgments | Both followers answer at once | Delaying one, or one node's sync, saves an estimated 4%, but then one slow node delays two |

## Result

One run each of `shift-change` at scale 0.5 on a shared 8-core machine. The second also has owner routing and a cheaper shard decoder.

| Switch nodes | Before | After |
| --- | --- | --- |
| Allocated bytes per event | 20,200 | 15,100 |
| Core thread, µs per event | 148 | 144 |
| Its share in transport, replication and storage, % | 33, 12, 5 | 32, 12, 8 |

**The CPU gain is within the noise.** The guess was that objects and encodings dominate, but sends and the sync take 13-18% of the thread, and
no method of these modules reaches 2%, except the parsing of the other channels. They now cause a quarter of the thread's allocation. Half
of that is the payload's copy for the state machine, which a shard does not need. Per-shard state was not moved into arrays.

## Direct writes

With three writers of 28 KB, `O_DIRECT` lowered a write's CPU from 520-560 µs to 345-405. In the node's profile its share stayed at 6%.

A throwaway program ran six such writers beside other disk work, twice. The host's noise exceeds most differences in latency.

| Beside the writers | Their p99, ms | That work's cores |
| --- | --- | --- |
| Nothing | 3.7, 3.5 | |
| New segments through the page cache | 4.2, 5.2 | 0.12, 0.14 |
| **New segments in direct, synced pieces of 512 KiB** | 3.8, 3.9 | 0.02, 0.02 |
| Snapshots as new files, as today | 2.4, 4.1 | 0.05, 0.06 |
| Snapshots into reused files, not built | 1.7, 4.1 | 0.02, 0.03 |
