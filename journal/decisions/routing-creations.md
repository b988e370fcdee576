# Sending creations to the owner

## Problem

[Owner routing](owner-routing.md) left creations out, so three of four were forwarded, and one of four entered at a gateway. At the peak they cause 7% of the
events, which is enough to set the p99. In a profile, forwarded commands were about a third of a gateway's core thread. They also made its delivery thread run rounds.

## Options

| Option | Drawback |
| --- | --- |
| A node creates the call on a shard of its own | A retry at another node would not find the outcome. |
| The SDK picks any node that owns shards | Most creations are still forwarded. The TypeScript SDK does this, because browsers have no synchronous SHA-256. |
| **The SDK computes the shard** | The hash becomes public. Stored outcomes already depend on it, and a wrong result only costs the forward. |

`GET /v1/shards` now also returns the two inputs that a client lacked: its application and the shard count.

## Gain

`shift-change` with 3+3 nodes and the generator on 8 cores. Each cell has one run on each of two machines, the second with a busy host.

| | Server cores | Delivery, µs per event | Gateways' core threads, µs | p99, ms | Transfers' p99, ms |
| --- | --- | --- | --- | --- | --- |
| Zipf entry nodes | 4.05, 4.92 | 38.7, 42.8 | 23.4, 27.0 | 29, 77 | 41, 112 |
| **To the owner** | 3.92, 4.47 | 36.5, 40.5 | 21.3, 23.9 | 27, 43 | 37, 60 |

The built-in workloads use the SDK's default, so their creations no longer follow the Zipf distribution of entry nodes. `owner_routing: false` restores that for all commands.
