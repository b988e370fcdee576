# Balancing streams between gateways

**Problem.** A restarted gateway stayed empty, and consumers stayed on a degraded one.

**Decision.** A gateway with more than its share of the streams' cost, or a degraded one, closes streams and names a target. Both SDKs follow it.
A stock `EventSource` moves only through a load balancer, which was not tested. A 307 redirect was rejected because of cross-origin rules.

| Question | First attempt | Kept |
| --- | --- | --- |
| Which streams move? | The costliest: 998, 1,014 and 40 streams per gateway | A random sample: 593, 673 and 786 |
| What does a stream cost? | Its actual rate: 86 needless moves in `slow-consumer` | The part of the feed that it matches: no move |

Under `desktops` at scale 0.25, a restarted gateway had its share, within 4%, after 13-16 s.

## TLS handshakes

A gateway was killed under `desktops` with TLS, at scale 0.25 on a saturated 8-core machine. One run each:

| Handshakes started per cycle | Stall of the moved streams | Longest latency of a connected stream |
| --- | --- | --- |
| No limit | 2.3 s | 534 ms |
| 8 | 3.5 s | 437 ms |

A fixed count delays the return when cycles are long, so a long cycle now starts up to 32. That variant was not measured.
In `reconnect-storm` with TLS on 32 cores, every stream had resumed after 460 ms, and the commands' p99 was 76 ms.
