# The SDKs behind a load balancer

## Problem

Both SDKs assumed that a URL is one node.

- nginx removes the `Upgrade` header by default. The gateway then answered the Java SDK's handshake with an event stream, whose end the
  SDK's aggregator waited for. Its first warning needed 15 failures with growing timeouts, which is minutes.
- A failover from a frozen gateway took 8-12 s. Java's liveness probe reached another gateway, and the other gateways' answers made it
  defer its hedge. TypeScript waited 5 s for silence, and 5 s more whenever the balancer chose the same gateway.
- A response that arrives whole, such as a drained gateway's refusal, ended a Node.js process when the SDK aborted the request.

## Options

| Option | Verdict |
| --- | --- |
| Rely on health checks | nginx has no active ones, and haproxy's default needs three failures 2 s apart. `/servingz` helps only planned work. |
| Open several streams and keep the first that is ready | Not built: a later attempt supersedes an earlier one, so the loser could end the winner. |
| Close a silent command socket early | Not built for Java: it had cut [confirmations to a sixth](java-sdk-failover.md) on a stalling node. Commands use HTTP while it is silent. |
| Short timeouts for every client | Not built: it doubles idle heartbeats where the probe is already faster. |
| **Short timeouts only with exactly one URL** | Chosen: heartbeats every 500 ms, 1.2 s of silence, then six attempts of 400 ms. |

Short attempts must not multiply an overload. Java defers its hedge while other responses are slow. TypeScript first turned them off for
10 s after any slow response. That was wrong: a fault itself causes a few slow responses, and three clients then stalled for 1 + 2 + 4 s.
They now end only while most responses are slow.

## Measurements

Three gateways ran behind Debian's nginx 1.22 and haproxy 2.6, on 8 cores with a load average of 31-36. Each gateway was paused in turn, once.
Eight clients (each SDK, proxy and transport) sent a command every 50 ms, and 200 TypeScript consumers were idle.

| Short attempts end after | Java's longest gap | TypeScript's longest gap | Idle consumers' last reconnect |
| --- | --- | --- | --- |
| Any slow response | 0.9-2.5 s | 1.4-7.3 s | 2.5, 4.1 and 4.5 s |
| Mostly slow responses | 0.1-1.7 s | 0.7-2.2 s, and once 3.1 s | 2.7, 2.8 and 2.9 s |

That rule affects only TypeScript's requests, so the other two columns show the noise of this machine. In a run without the idle consumers, a drain
cost at most 0.8 s and a kill 1.8 s. The 3 s is not a bound: with one of three gateways frozen, five attempts in a row reach it once in 243 times.

## Packaging for Java

Spring Boot 3 pins Netty 4.1 and Jackson annotations that are older than Jackson 3 needs. Shading the only artifact would break every
program that names `JsonNode`, and the server and `bench`, which share their event loops with the SDK. So a second, shaded artifact is the
documented one, and the first is unchanged.

## Exact numbers

Both SDKs keep the ordinary type unless it would round, so existing programs see no change for ordinary values. TypeScript does not
return a `bigint`: `JSON.stringify` throws on one, so a single attribute would stop every consumer that logs or stores its events.
