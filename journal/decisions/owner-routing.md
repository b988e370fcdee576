# Sending commands to the owner

## Problem

A command entered at any node, so most were forwarded: one more hop each way.

## How a client learns the owners

Only the last option was built.

| Option | Drawback |
| --- | --- |
| A map from shards to the nodes' addresses | The addresses are wrong behind a proxy or NAT, and the token would go to a host that the application never named |
| The owner's id in every reply | Bytes on the hot path, and the client must still map ids to its URLs |
| **Each configured URL lists its own shards** | One request per URL and refresh; a move is unknown for a second or more |

A refresh needs both a second and ten requests per URL, so an idle client sends none. A failed owner is skipped: the Java SDK waits for
its readiness, and the TypeScript SDK for the next refresh. Creations are still forwarded, because routing them would make the hash of
the request id part of the API. [That changed later](routing-creations.md).

## Gain

`shift-change` at scale 0.4, with 3 switch nodes and 1 gateway on 8 cores, before the adaptive round. Three alternating runs of 12 s:

| | Confirmation p50, ms | Consumer p50, ms | Consumer p99, ms | Server cores |
| --- | --- | --- | --- | --- |
| Zipf entry nodes | 5.8, 5.7, 5.3 | 9.0, 9.0, 8.3 | 25, 27, 35 | 4.21, 4.15, 4.20 |
| **To the owner** | 4.6, 4.3, 3.5 | 9.0, 8.6, 7.3 | 32, 32, 22 | 4.16, 4.18, 3.96 |

Confirmations gain about 1.5 ms. The expected gain in CPU is within the noise, and so is any in the p99. Forwarded commands appear to share
the writes that replication makes anyway: the switch nodes' writes per event fell only from 1.40 to 1.36. With 24 nodes, which was not
measured, they would share fewer.

One run of each at scale 0.1 on 3+3 nodes, both with no violation. Cells are the stall and the other calls' stall, in ms:

| | Kill | Pause | Isolate | Drain |
| --- | --- | --- | --- | --- |
| Zipf entry nodes | 182, 94 | 528, 68 | 475, 41 | 80, 68 |
| To the owner (with `--soak`) | 142, 67 | 545, 48 | 455, 46 | 69, 55 |

The TypeScript SDK waits 1 s for a silent node by default. A command to a paused owner now takes that long, where a forwarding node would
have retried after the election.
