# The baseline

Commit `4d15154`, "Mark the baseline", is the first version that runs the main job end to end. It had no performance work.

Each run had 3 switch nodes, 3 gateways and the load generator on the same 8 virtual cores (`taskset`) of a 32-core AMD EPYC
machine. Every run had 0 violations.

## `shift-change` at full scale

`./callswitch bench --workload shift-change --duration 30 --seed N`, with the rest of the machine idle. The cluster was
overloaded: it delivered about half of the offered 25,000 events/s, and caught up after the load ended.

| Seed | Events/s | Transfers/s | p50 | p99 | Server cores | Generator cores | RSS | Elections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 13,483 | 253 | 11.2 s | 20.8 s | 5.8 | 2.2 | 25.2 GiB | 292 |
| 2 | 14,245 | 197 | 11.2 s | 17.8 s | 6.3 | 1.9 | 27.4 GiB | 85 |
| 3 | 11,848 | 199 | 12.7 s | 22.4 s | 6.2 | 1.9 | 28.5 GiB | 65 |

The mean event had 570 bytes of JSON.

## Other workloads at `--scale 0.2`

One run each, four at a time on separate sets of cores. All reached 5,000 events/s.

| Workload | p50 | p99 | Longest stall | Server cores | RSS |
| --- | --- | --- | --- | --- | --- |
| `slow-consumer` | 6.3 ms | 30 ms | 112 ms | 4.1 | 6.9 GiB |
| `desktops` | 8.9 ms | 47 ms | 135 ms | 4.4 | 4.1 GiB |
| `rolling-drain` | 12.9 ms | 92 ms | 586 ms | 5.5 | 5.3 GiB |
| `node-failure` | 8.5 ms | 283 ms | 726 ms | 4.4 | 5.6 GiB |
| `reconnect-storm` | 14.0 ms | 769 ms | 1,271 ms | 4.8 | 4.6 GiB |

Microbenchmarks of the modules had predicted about 1.5 cores at full scale. That guess was wrong by a factor of more than five.
