# One benchmark runner, and the cost of an event

## Seven programs

Each started its own cluster and parsed its own options, and only two wrote JSON.

| Program | Now | Why |
| --- | --- | --- |
| `time-paths` | `bench paths` | |
| `compare-peers` | `bench compare`; the script is an alias | The launcher gives it another class path, so Kafka stays out of the distribution |
| `time-feed` | `bench feed` | Nothing else loads the feed with 250,000 events/s on one machine |
| `soak` | `bench --soak FILE` | It was a workload with additions. It needs no `curl`, `jq` or native memory tracking now, and `direct_mib` counts only Netty's buffers. |
| `GatewayBenchmark`, `ConsumerBenchmark`, `benchmark.ts` | Rows of `bench paths` | They repeated its catch-up. The rows use no subscription, and another program's row includes its start. |
| `CommitBenchmark` | Deleted | A workload reports the commit's latency under real traffic |

## The cost of an event

The figures had to work on separate machines, so they come from `/metrics`. Every partition scrapes all nodes, and a merge takes the first one's.

| Figure | Source | Rejected |
| --- | --- | --- |
| CPU and context switches by thread | `/proc/self/task`, read at a scrape | `ThreadMXBean` omits the compiler and the collector |
| Socket writes | A counter in the process | `/proc/self/io` mixes sockets with files, and TCP's counters are per machine |
| Syncs | A counter in the file layer | The log's own counter omits snapshots and segments |
| Stages | The wall clock less the event's `time`: each entry on its owner, and one event of each page on a gateway | Timestamps inside the event would change the stored format |

Two counters were wrong at first. Syncs showed 0.002 an event, because the log uses `O_DSYNC` and never calls `force`. A gateway
showed 0.04 writes an event, because the HTTP acceptor bypassed the initializer that installs the counter.

The delivery histogram timed each page's first event, which tends to be its oldest. The index now varies with the offset.

The stages start at an event's creation, so they exclude a request's wait for its round. The interval between the first and last scrapes
is slightly longer than the measurement, which shows in runs of a few seconds. The counters' own cost was not measured: it is one
clock reading per entry, and one addition per write or sync.
