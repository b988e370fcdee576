# Stream compression

## Problem

On [separate machines](scale.md) a link carried about 150 MB/s, and one connection as little as 15-30. An unfiltered stream is 14.5 MB/s at
the peak, `reconnect-storm` needs 210 MB/s from one gateway, and `broadcast` 870 MB/s in all.

## The codec

30 MB of an unfiltered `shift-change` stream, cut into independent batches, on one core of an AMD EPYC virtual machine. One run. A cell is
the ratio, then the MB/s of compression and of decompression.

| Batch | Deflate 1 | Zstandard 3 | **Zstandard 1** | Zstandard -1 |
| --- | --- | --- | --- | --- |
| 1.8 KB, three events | 2.4; 49, 161 | 2.4; 96, 254 | 2.4; 139, 380 | 1.8; 224, 805 |
| 6 KB | 3.1; 77, 236 | 3.3; 166, 563 | 3.3; 220, 587 | 2.5; 278, 906 |
| 72 KB, 5 ms of the peak | 3.7; 102, 314 | 4.4; 211, 861 | 4.4; 310, 910 | 3.3; 341, 1,041 |
| 500 KB | 3.8; 123, 369 | 4.8; 318, 1,400 | 4.7; 449, 1,474 | 3.5; 507, 1,698 |

`curl --compressed` read 7.1 MB for 29.7 MB of that stream from a running gateway. With a third of the shift change's consumers, mostly
filtered, one gateway sent 34 MB/s instead of 82, for about 0.15 core more. One of its unfiltered streams stayed plain, to measure latency.

## The protocol

| Question | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| State | None between frames, so all streams of a filter share a frame, and a thread has one context | A window per connection: better for single events, but a few hundred KiB for each of 7,000 streams, and no sharing |
| WebSocket | The frames of the server-sent events, as binary messages. Both transports share the bytes and the SDK's parser. | `permessage-deflate`: with one event per message and no shared window it compresses single events, at the table's lowest speed |
| Negotiation | The parameter `compression` | `Accept-Encoding`: browsers send it unasked, and a page cannot set it for a WebSocket |
| A compact format | None | The stored Protocol Buffers: about half the size of the JSON, so twice that of compressed JSON, and every SDK would need the internal schema |

## Lengths under TLS

Every token with the `events` scope may read every event, so shared frames show one consumer nothing that it could not request. The remaining
attacker has no such token, but puts text into calls and sees packet sizes. A guess must land in the same frame as the secret, and most
secrets are sent once. That makes the attack hard, not impossible, so `docs/subscriptions.md` states it.
