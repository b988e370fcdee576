# Wire and disk codecs

**Problem.** Every message, log entry and snapshot needs a codec that later releases can still read. The feed carries up
to 250,000 events a second, so size and decoding cost matter too.

| Option | For | Against |
| --- | --- | --- |
| Hand-written codecs | Fastest; no allocation | Thousands of lines of plumbing, each a parser to fuzz; schema evolution by convention |
| An annotation processor over records | Records and sealed types stay the model | A code generator to maintain |
| Simple Binary Encoding | Zero-copy reads | Events are mostly optional strings, which it stores poorly; field order is fragile |
| JSON in the log | Gateways copy bytes | Field names on every replica, disk and link |
| Protocol Buffers (chosen) | A maintained library with schema evolution; a reader can skip fields | Allocation per message; `oneof` instead of sealed types |

None of the alternatives was built or measured. The deciding argument was that system calls and wake-ups, not codecs,
dominate the cost of a batch. To limit the allocation cost, events travel as opaque `bytes` from the shard to the
gateway, which decodes each one once to render its JSON.
