# Review of the design and the manual

## Problem

The modules were written in parallel, so the same logic could exist twice, and a caveat in the manual could be hiding a fault.

## The path of a command and its event

Both follow the seven steps of the [architecture page](../docs/architecture.md), which now names the first class of each. The
page had step 6 in the wrong order: the feed commits an event first and holds it back while applying it. No Java file exceeded
400 lines, and none was split.

## Duplicates and dead code

A search for runs of six equal lines found no shared production logic, only option declarations, constructor calls and test
set-up. The real duplicates had different names and shapes, and were found by searching for the library calls that they wrap.

| Logic | Result |
| --- | --- |
| Token buckets for resends, request quotas and cycle pacing | Merged into `TokenBucket` |
| Zero-copy protobuf parsing in the feed and the shards | Merged into `Messages` |
| Other `parseFrom` calls | Kept: most name an offset, group or key in their error, or must report corruption |
| The Java SDK's retry budget; the checker's filters and call model | Kept: neither may share code with the server |
| Port reservation for tests | Kept: one for Java and one for TypeScript |

Seven methods had no caller and were deleted. Most of the Java SDK's command factories had none either, which meant that
nothing tested them. `SdkRequestsTest` now gives each to the server's parser, and `keep_on_failure` got its missing method.

## Faults

| Found by | Fault | Fix |
| --- | --- | --- |
| A caveat in the manual | A consumer that was superseded while disconnected took its subscription back, which stopped its replacement or undid a seek | The subscription remembers its last four superseded instance ids |
| `init` with an operator's certificates | A wrong key, a wrong host and a server-only certificate were all accepted | An in-memory handshake before anything is written |
| The same code | `add-node` copied the first node's certificate, which need not name the new host | The same check, and `--certificate` |
| 83 variants of `node.yaml`, `cluster.json` and a workload | An activity with no `weight` silently never ran. Every other variant gave the right result or an error. | The key is required |
| The test of that fix | The error for a missing key named the inherited file | It names the file that has the key's section |
| Reading as a new user | The manual described neither errors nor the command WebSocket, and the README omitted 11 pages | Added |

For superseded consumers, the alternative was that a reconnect names the epoch that it last held. That needs no list, but it
changes the protocol and both SDKs, and a client that missed a `ready` message would have to be told from a superseded one.

For certificates, the alternative was to inspect names, key usage, dates and the chain one by one. A handshake tests all of them
with the code that the nodes use.

## Caveats that remain

| Caveat | Why it stays |
| --- | --- |
| An owner that cannot reach the feed's leader delays its events | It loses nothing, and relaying needs a second routing layer. The guarantees now state it. |
| Feed replicas need disks of equal size | All replicas must agree on the retention floor, and `status` warns about a small disk |
| Parallel consumers need `call.joined` in a `types` filter | Without that event a client cannot know which interactions merged |
