# Redaction and expiry of tokens

## Problem

A wallboard's token read every number, transcript and attribute, and no token expired. A gateway renders an event, a page and a snapshot once for
all readers, so a redaction that is missing from one key of that sharing leaks in one direction and blanks fields in the other.

## Decision

Two policies give four values of `Redaction`. `JsonOutput` has one, and applies it as it writes a field. Four things are shared:

| Shared | How the redaction is in its key |
| --- | --- |
| An event's JSON | Only the unredacted one is stored. A redacted one is rendered for its write. |
| A page's frames, and a write task | `StreamFormat` has it, and is the encoder of `RenderingKey` |
| The result of a snapshot's search | `CallSearch` has it |
| The rendered parts of a snapshot, journal or history page | `ResponseWriter.PartsKey` has it |

The last is easy to miss: it was keyed by the identity of a query's result, which requests of different tokens share.

Options that were considered and not built, so they have no figures:

- A list of fields for each token would give each token its own rendering.
- Editing the finished JSON needs a second parse, and cannot tell an attribute named `from` from the field.
- A stored JSON for each redaction makes every `FeedEvent` larger. Streams with one filter already share a write task, and an agent's event has about one reader.
- Omitting a field breaks the schemas and the SDKs' types, in which `to`, `digits` and `text` are required. So a text becomes `[redacted]`.

`RedactionTest` lists every field under `Event`. It renders messages in which each text is its field's name, and compares the names that remain.

## Cost

One thread rendered the events of 500 calls, of 461 bytes on average, on a busy machine. Each figure is the median CPU time of 21 passes in a new JVM, and the three variants alternated.

| Nanoseconds an event | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Before | 1,767 | 1,767 | 1,744 | 1,701 | 1,616 |
| After, no redaction | 1,809 | 1,694 | 1,740 | 1,643 | 1,664 |
| After, both policies | 1,748 | 1,661 | 707 | 785 | 1,697 |

The first two rows differ by less than the noise. The two low figures are unexplained; the machine's other load varied. Delivery was not measured end to end.
A redacted stream costs two renderings, because the fan-out renders each selected event before it knows the formats. Many redacted streams with different
filters that select the same events each render them again. If that load appears, store the redacted JSON in `FeedEvent`.

## Expiry

The controller takes no part. Each node compares `expires_at` with the cluster's time on every request, and `CredentialWatch` ends an open stream.
A revocation at the expiry would reuse more code, but a node that is cut off from the controller would then accept the token for as long as the cut lasts.
