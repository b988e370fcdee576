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
