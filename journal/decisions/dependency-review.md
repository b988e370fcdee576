# The code against its dependencies

**Problem.** The simulation replaces sockets, files and threads, so it cannot find a wrong assumption about a library or
a protocol. The encoded views and aliased buffers added more such assumptions.

**Method.** An independent reading of the code against the source of Netty 4.2.21's transport and HTTP codec and of
zstd-jni 1.5.7-28, and against the bytecode of Netty's aggregator and TLS queue and of protobuf 4.36.2, whose source jars
were not available. The RFCs, the JDK, LZ4 and BoringSSL were not reread. Each fault with a test failed that test before its fix.

## Faults

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| A filtered catch-up could keep its whole backlog in the heap | `RenderedEventCache` holds 8,192 events, each a view of the array of a read of 224 to 448 KiB. By calculation, a sparse filter retains gigabytes per loop. | The cache copies the event | `RenderedEventCacheTest` |
| Fragmented WebSocket messages bypassed the backpressure: a paused socket took all 64 MiB of the test | `MessageAggregator` calls `read()` whenever a read ends inside a message and `autoRead` is off. HTTP bodies use the same class. | `ReadRequestFilter`, placed after TLS so that handshakes continue | `HttpServerTest.stopsReading*` |
| Over 128 pipelined HTTP requests reset the connection, with no error message | The default `maxPipelineDepth` of `HttpServerCodec` | A limit above what one read can hold | `HttpServerTest.answersAThousandPipelinedRequests` |
| A sequencer that cannot unpack zstd-jni started normally, so all of them would stop at the first peak | The library loads at first use, and only a busy feed is compressed | Feed replicas load it at the start, and the error names the directory setting | `NodeMainTest` |
| A view read a field of the wrong wire type as a wrong value, or threw an index error | The accessors did not check the type | They do | `WireEditorTest.readsOrCleanlyRejectsEveryFieldOfRandomBytes` |
| A malformed shard snapshot threw an index error | Unchecked lengths, and no fuzz test | Checks in `ClosedCalls` and `PackedMap` | `EntryFuzzTest.restoresOrCleanlyRejectsMutatedSnapshots` |
| A refused WebSocket version had no `Sec-WebSocket-Version` header | RFC 6455 requires it | Added | `HttpServerTest.namesTheSupportedWebSocketVersionInARefusal` |
| A WebSocket text message with invalid UTF-8 went to the JSON parser | RFC 6455 requires failing the connection | One pass over each whole message, and close status 1007 | `HttpServerTest` |
| An ended delivery thread, as in the warm-up, leaked its compression context | zstd-jni has no finalizer or cleaner | Closed with the thread, also for render and catch-up workers | `FrameCompressorTest` |
| A WebSocket frame failed if the socket had not yet taken the upgrade response | Netty removes the HTTP encoder only when that write completes | Removed as soon as the response is queued | `WebSocketUpgradeTest` |

## Suspicions that were wrong

| Suspicion | Why it is not a fault |
| --- | --- |
| TLS appends later writes to the spare capacity of a buffer that streams share | `composeFirst` copies the first buffer |
| A relay sends entries that were truncated during its disk read | `GroupLog.readEntries` checks every location again at completion |
| `ByteString.substring` copies, since protobuf has added `substringNoCopy` | It shares an array's memory, and so does an aliasing `newCodedInput` |
| Replicated entries keep whole receive buffers | Configurations and held events are copied. Payloads are released after they are applied, or after 1.5 s in a follower's batch. |
| A refusal by queueing delay follows an attempt with an effect | It precedes the first attempt. Both SDKs report `unknown` if one of their earlier attempts was. |
| Render workers reorder pages, or a round loses its wake-up | Pages reach each loop through one queue, at most 32 wait for workers, and each delayed round has a timer |
| Users' text ends a server-sent event | Control characters are escaped at every alignment (`JsonOutputTest`), and attributes are canonical JSON |
| The TypeScript SDK's fzstd withholds a frame at some chunk boundary | 1.7 MB of a real stream, cut in eight ways from 1 byte to 256 KiB, gave the bytes of `zstd -d` |
| A checkpoint or snapshot is named before it is durable | Each is synced, then renamed or logged, with a sync of its directory |

## Buffer leaks

Netty's paranoid detection reported no leak in two benchmark runs with TLS and a collection every 10 s. Both had 0
violations. The server's and transport's tests pass with it too, but are too short to prove much.

| Run | Covers |
| --- | --- |
| `reconnect-storm --scale 0.03` | The JDK's TLS, a killed gateway, catch-up and the warm-up |
| `steady --scale 0.015` | BoringSSL, low thresholds for feed compression and render workers, and 211 extra streams of mixed formats that stopped reading and disconnected |

## Left as it is

- The Java SDK has no `ReadRequestFilter`. Gateways never fragment a message, so only a proxy that does would weaken
  the SDK's backpressure.
