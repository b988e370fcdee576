# One core thread per node

**Problem.** An event crosses four network round trips and two syncs. Each thread hand-off on that path costs a wake-up,
and a wake-up costs more CPU than applying an event.

| Option | Result |
| --- | --- |
| Socket threads that pass messages to a core thread | Two more wake-ups per hop. Rejected without a measurement. |
| A thread per group of shards | Several writers for one log, and smaller batches. A node's share of the peak is about 1,000 events/s, so there is nothing to parallelize. |
| The core runs on the event loop that owns the peer sockets (chosen) | A message is read, applied and answered in one cycle. |

Only work that blocks or is unbounded leaves that thread: syncs, snapshots, disk reads and a gateway's fan-out. The core
sees the thread only as `Scheduler`, `Network` and `Disk`, so the simulation runs the same code.
