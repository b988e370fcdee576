# The Python SDK

## Problem

Teams that write AI assistants use Python, and had to implement leases, barriers and retries from the protocol's description.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| HTTP | A client of 130 lines on asyncio's streams, with the standard library's header parser. The wheel has no dependency. | aiohttp or httpx: the project's build installs no Python library, so neither was tried. `http.client` on threads: one thread for each stream and pending command. |
| Types | `TypedDict`s, generated from the API's schemas. A new command needs no change to the SDK. | Classes, which would drop unknown fields |
| Dispatchers | One. A serial consumer gives every event the same ordering key. | One for each mode, as in TypeScript |
| Events behind a slow call | A window of 32,768, all of which a stop can acknowledge by call | A table of handled calls with no window. It matters above 32,768 events during one handler call, which is over 0.6 s of a whole process. |

## Cost

CPU time of one process (CPython 3.11, a busy machine, one switch node and gateway), over 51,328 `set_attributes` commands and their events:

| | µs |
| --- | --- |
| A command, 128 at once, one run | 198 |
| An event with an empty handler, `concurrency` 1 | 17.8, 18.8, 16.3 |
| The same with 64 | 20.7, 19.1, 21.7 |

## Mistakes

- The lease began with no end, so a shared consumer that blocked before its first acknowledgment started another handler after 5 s. It now begins revoked.
- `asyncio.wait_for` of Python 3.11 drops a cancellation if its awaitable finishes in the same cycle, which made a stop hang. `asyncio.timeout` does not.
- A full buffer paused reading before `ready`, for which the handlers were waiting.
