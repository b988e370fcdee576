# The event archive

**Problem.** Compliance needs years of events, and a cluster keeps a day. A user who tried it wrote an archive and an index of their own. The files must be
readable by standard tools, which see every file under a prefix. So a crash may leave no extra file, even for a moment.

## Commits

| Option | Why not |
| --- | --- |
| Write the files, then a manifest | A killed or paused writer leaves files that a glob counts twice. |
| Write an intent, and let a successor read that range again | It cannot finish once the cluster has lost the range. |
| Stage the files, commit, then copy | A fenced writer leaves staged personal data, which an erasure would have to find. |
| Divide the work by blocks of offsets | It needs leases of its own, and only one instance can read the live end. |
| **One conditional write of a log entry that holds the files, which are then published** | Chosen. It uploads each byte twice, about 50 MB/s at 250,000 events/s. |

These were compared on paper. The store's `If-None-Match` is the only fence, so no lease and no clock matter. SeaweedFS 4.18 let exactly one of 8 concurrent writes win in each of 20 races.

**Gaps.** A chain of offsets in each partition proves little: a filter, or a seek before a change of the partition count, keeps it whole. So each commit lists its offsets, at 0.5 bytes
an event, and `verify` checks that their union is dense. A recovery moves all offsets. The writer learns that from the `ready` message of a stream at its stored offset, and records the jump.
If that offset is lost, it skips the events whose call id, sequence, epoch and time are in a file that covers their time.

## The index

An entry is a 39-bit hash of a call id or of a number's last digits, and a file. It points to no position, so an erasure can rewrite a file. Files hold at most 16 MiB of JSON, which a search scans.
One index for each file would make 133,000 objects of 100 million events at 100 events/s, so they are merged by tenant and day. A merge of arbitrary runs needs a conditional delete, which few stores
have. So small runs are only sources, and merged runs only targets. The index takes 3 bytes an event at 11,000 events/s, and 8 when each event of a call is in another file.

One window remains: a writer that pauses while it publishes, across an erasure, can put the erased number's hash back. It indexes the stored file again at once. If it crashes or a merge
comes first, `verify` reports the difference, and a repeated erasure removes it.

## Measurements

All ran on two hardware threads of a 32-thread machine whose load average was 17 to 55, so they are noisy. The input was 2,095,730 events of `shift-change`, of 526 bytes, which take 100 bytes each in the archive.

| Writer, draining that backlog | Events for each CPU second, once warm |
| --- | --- |
| One instance on one core, directory | 86,000 |
| Two instances with 256 MiB of heap each, SeaweedFS, which was killed for 8 s | 85,000 |

250,000 events/s would take 3 such cores. That is an extrapolation from one run of each.

`ArchiveMultiplier`, in the tests, wrote each event 48 times with other ids and numbers: 100.6 million events in 3,337 files and 68 index objects. The copies compress 14 times better than
real events, so a real search reads about 1.7 MB for each file instead of 0.2. The files were cached. The times are of the whole command.

| Step | `find --call-id`, directory | The same, S3 |
| --- | --- | --- |
| `--version` alone, with every subcommand's model built | 2.1-2.3 s | |
| Only the named subcommand's model | 2.8 s | |
| Search whole buffers for the id, and stop at sequence 1 | 2.2 s | 5.9 s, and 7.7 of CPU |
| Only the first-tier compiler, and the serial collector | 1.6 s | 4.7 s, and 4.4 of CPU |
| Our own signer and `HttpURLConnection` in place of the AWS SDK | 1.2-2.0 s | 2.3-3.9 s, and 1.5-2.6 of CPU |

While a test suite ran on the same threads, the last row reached 2.7 s and 5.9 s. The version with the AWS SDK is commit 2d8ba259. The wrong guess was that the index would matter: a search that finds nothing takes 0.9 to 1.3 s, mostly for loading 3,000 classes.
A class data archive saved another 0.5 s, but needs a writable cache and took 3.8 s to create, so it is not used. S3 misses the aim of 2 s. It gets three range requests for each index object,
of which the third only checks the version; comparing entity tags would remove that one.

On a quiet machine with 32 cores, at 9e976abf, four instances with 16 partitions drained 5.4 million events at 630,000 to 850,000 a second, from their fourth second on. On 103 million events, `find --call-id` took
1.2-1.4 s in a directory and 1.7-1.8 s on SeaweedFS, and `find --number` 1.4-1.5 s and 1.9-2.1 s. One `journal` of three on SeaweedFS printed nothing, and its error was not captured. That script ignored
errors of its upload, so a file may have been missing. Fifteen runs on a smaller archive did not repeat it.

## Tenants

A writer whose token has one tenant would skip the events of a tenant that is added later, and only `verify` would tell. So `run` refuses any token but one for all tenants.
