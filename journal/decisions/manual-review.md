# Reading the manual against the product

**Problem.** A caveat can excuse a fault, and a page can describe code that has changed. The manual's caveats and defaults were compared
with the source, and its main procedures were run from the archive on a local cluster.

## Faults

| The text | The fault behind it | Fix | Test |
| --- | --- | --- | --- |
| "Streams do not take `search`" | Streams and snapshots ignored unknown parameters, except the singular of a filter field. So `agentIds=a17` matched every call, also in a browser's ticket. | 400, with the known names | `ConsumerApiTest` |
| "Repeat a parameter" | Netty's decoder drops every parameter after the first 1,024, which could be a filter's values or `after_offset` | Only the request line limits their number | `RequestTest` |
| The warm-up uses "a directory in `java.io.tmpdir`" | A node that stopped meanwhile left about 1 MiB there, so a restart loop could fill it | The next warm-up deletes that node's earlier directories | `WarmUpTest` |
| Links to the examples and the TypeScript SDK | The archive had neither | It has both, and every other linked file | `distribution.test.ts` |

## Suspicions that were wrong

- A trunk cannot signal another trunk's legs. The owner compares the authenticated name with the leg's trunk.
- lz4-java leaves its native library in `java.io.tmpdir` at each start, but it also deletes the copies that are over an hour old.

## Left as it is

A bill uses `occurred_at` unchanged. An `answer` dated 2001 gave a leg of 431 ms a `talk_ms` of 26 years. Limiting it to the leg's
lifetime would make bills differ from the phones' own records, which the checker compares. [Events](../../docs/applications/events.md#the-billing-record)
stated the requirement on a trunk's clock. That excused a fault, which is now fixed: see [Trunk clocks](trunk-clocks.md).
