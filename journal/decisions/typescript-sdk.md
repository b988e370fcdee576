# The TypeScript SDK's transport

## Problem

One consumer has to run in Node.js and in browsers, handle 100,000 events/s, and use bounded memory behind a slow handler.

## Options

- **WebSocket.** Not the general transport. A browser's WebSocket has no read backpressure and hides the status of a failed upgrade, so
  the SDK could not tell `cursor_expired` from a dead gateway. Pipelined commands use one in Node.js, and so do [pages](#websocket-in-pages).
- **`EventSource`.** Not built: it has the same two faults, and cannot move to another gateway.
- **Server-sent events through `fetch` everywhere.** Built first (commit d9ccb6e), and it passed every test.
- **`fetch` in browsers, `node:http` in Node.js.** Chosen.

Some releases of undici, which implements Node.js's `fetch`, throw an uncatchable assertion when a socket ends while its parser is
paused (nodejs/undici#5360). That is a slow consumer whose gateway restarts. The first test for it passed even on an affected version,
because the pause has to begin with the very last chunk. Closing after each multiple of 32 KiB reproduced the crash with undici 8.3.0,
though not with the versions inside Node.js 20.20, 24.16 and 26.5. The SDK cannot choose its user's runtime, and `node:http` took 15 lines.

## WebSocket in pages

Server-sent events alone were a wrong choice for pages. A gateway speaks HTTP/1.1, and a browser's tabs share six connections to a host, so
an agent's seventh tab never connects. `consumeWithTickets` now uses a WebSocket, with a remedy for each fault: it closes the socket at a
4 MiB backlog and resumes by offset, and it repeats a failed upgrade as an HTTP request to read the error. Node.js has no such limit, so it
keeps one transport.

## Measurements

`npm run benchmark -w sdk/typescript`, serial consumer, Node.js 20, on 8 shared cores. The rows ran under different background load, so
only their CPU figures are comparable.

| Client | Events | Load average | Events/s | Client CPU per event |
| --- | --- | --- | --- | --- |
| `fetch` | 300,000 | 76 | 51,000; 77,000; 104,000 | 4.4-6.4 µs |
| `node:http` | 300,000 | 40 | 83,000; 149,000; 133,000 | 4.9-6.0 µs |
| `node:http` | 500,000 | 12 | 147,000; 189,000; 184,000 | 5.1-5.7 µs |

The guess that `node:http` would also be cheaper was wrong: the difference is within the noise. Parallel dispatch adds about 1 µs.
The Java consumers leveled off at the same 190,000 events/s on both transports, which suggests that the gateway's catch-up path is the
next limit; that was not profiled. A WebSocket command costs the client 80-100 µs, also not profiled.

## Compression

Node.js 20 has no Zstandard decoder, so the SDK uses `fzstd`, which is plain JavaScript and installs with no native build. In three
alternating runs on an otherwise idle 8-core virtual machine, it raised the client's CPU from 6.2-7.4 to 10-13 µs an event, and lowered the rate
from 133,000-163,000 to 87,000-107,000 events/s. That is under the SDK's target, so compression is off by default. Native and WebAssembly
decoders were not measured. Pages do not ask for it: one agent's batches are below the size that a gateway compresses.

## Retries

The Java SDK leaves an unanswered attempt open while it tries the next node. This SDK aborts the attempt and doubles the timeout, which
is a plain loop. It loses little, because the owner makes a duplicate wait for the pending outcome. No attempt starts just before the
deadline: it could only time out, and would turn a definite refusal into an unknown outcome.

## Planted bugs

The tests failed, as they should, when a join ignored its sources in the parallel dispatcher, and when a reconnect did not skip the
offsets that it had already received. With server-sent events, the eight-tab test stopped at the seventh tab.
