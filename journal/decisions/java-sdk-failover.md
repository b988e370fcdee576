# Failover in the Java SDK

## Problem

A killed node closes its sockets, but a paused one stays silent, and an isolated one keeps accepting requests. The stall after
either should be under a second, and detection must not add load to a cluster that is merely slow.

## Commands

Request ids make a second attempt safe, so the client hedges: the first attempt stays open, and the first final response wins.

The first version hedged every request after 400 ms. On an overloaded machine the median confirmation took 470 ms, so it
must have sent more than half of all commands twice, just when the cluster could least afford it. The client now asks whether the
node has given any final response in the last 200 ms. If so, the hedge waits up to 2 s. If not, it goes at once and the node
leaves the rotation until `/readyz` succeeds.

## Streams

| Option | Cost |
| --- | --- |
| Heartbeats every 200 ms on each stream | 35,000 socket writes a second for 7,000 mostly idle desktops |
| **One probe of `/healthz` for each gateway on which all of a client's streams are silent** | None while any stream has traffic |

With the feed's leader paused on a busy machine, its 100 consumers were on other gateways after 1.2 s.

That probe made one reconnect storm worse. After a kill, 138 consumers were connecting to a second gateway, which was then
too busy to answer in 400 ms, so all of them left for the third. Only established streams now react to the probe. A connecting
stream has its own timeout, which grows each time it expires.

## Causal order with parallel handlers

Ordering by call id, with joins and splits as barriers, is wrong under a filter that omits them: a billing consumer of
`leg.hangup` alone would not know that one call succeeds another. The key is the interaction id, which a successor inherits.
The other source of an omitted join is still unordered against its successor; to order it, include `call.joined` in the filter.

## Closing

`FixedChannelPool.closeAsync` closes each idle channel from Netty's global executor and blocks on the result. If the event loop
terminates first, that thread hangs forever, and with it every later shutdown in the JVM. It happened in both of the first two
test runs against a real cluster. The client now closes its channels through a `ChannelGroup` on their own loop.

## Retries under overload

Backoff stopped growing at 200 ms, to keep failover short. So each pending request was retried at least five times a second, and
the retry rate grew with the backlog. A slow node also looked half-open, so its socket was closed and everything on it was sent
again. With one overloaded switch node, the two action threads used 1.4 cores while almost no event arrived, 13% of it on stack
traces of cancelled attempts.

Retries now share a token bucket that successes refill, a socket counts as half-open only after 10 s with no message, and an
attempt is a plain object rather than a future.

In [ablations](ablations.md), one client sent 40,000 commands in 8 s to a mock node, by WebSocket. The refusing node accepts 2,500 a second and answers
the others with `overloaded`. The stalling node handles 5,000 a second in order, but only in every other second, and always answers probes.

| Node | Without | Attempts, thousands | Confirmed, thousands | The client thread's CPU, s |
| --- | --- | --- | --- | --- |
| Refusing | Nothing | 67 | 20.0 | 1.9, 1.4, 1.5 |
| | The token bucket | 364, 532, 458 | 19.0, 19.7, 19.4 | 4.4, 4.4, 5.2 |
| Stalling | Nothing | 50 | 15.4 | 1.3, 1.2, 0.8 |
| | The token bucket | 87-88 | 14.3 | 1.4, 0.8, 1.0 |
| | The 10 s before a socket is half-open | 47 | 2.5 | 0.8, 0.7, 0.7 |
| | Plain attempts, so each has a future | 50 | 15.4 | 1.3, 1.1, 1.0 |

A single figure is that of all three runs. Plain attempts gain nothing measurable once the other two changes make cancellations rare. They stay
because a future would need as much code.

## Leaving a paused gateway sooner

The silence check ran on a fixed period, so it took 600-800 ms to leave. It now starts its probe 200 ms after the last read, and waits 300 ms. A
stream that is returning to its initial gateway also reacts to the probe, instead of waiting 3 s for `ready`.

With the feed's leader paused on one 8-core machine, the stall was 1.10 s at `--scale 0.2` and 1.12 s at 0.3, one run each. **The goal of 800 ms
is missed.** After leaving, the streams needed 200-400 ms for the election and their connects, and up to 200 ms more to catch up.

Later runs, once each and with 0 violations, also had [faster accepts](catch-up.md#encoded-pages). In the last two, an isolated gateway closes its
streams as soon as it detects the isolation.

| Stall in ms, when the feed's leader is | Paused | Isolated | Killed |
| --- | --- | --- | --- |
| `--scale 0.3` | 984 | 2,116 | 377 |
| `--scale 0.2`, with TLS and compression | 1,336 | 1,287 | 484 |
| `--scale 0.2` | 869 | 959 | 330 |
