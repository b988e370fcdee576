# The SIP adapter and the trunk SDK

Nobody could connect a real phone: the trunk client was in no published artifact, and a directive had no SDP and no peer.

## Media through the switch

A call's two legs can be in different instances, so SDP goes through the call's state.

| Option | Result |
| --- | --- |
| A change of `media` with no event, as for a skipped signal | Rejected. A directive's version is the call's base plus its sequence. Raising the base instead would make a posted `sequence` from before a masking's end look later. |
| The event `leg.media_changed` | Chosen. It renders no media, since SDP can have keys. A call with no headers or media sends no additional directive. |
| Each leg's latest SDP as a standing offer | Rejected without building it. An answer lists a subset of the codecs, so a transfer to a phone with other codecs would fail. |
| Offers and answers with ids, as in RFC 3725 | Chosen. `MediaSession` has the argument. |

`MediaSessionTest` delays signals, skips directives, and changes pairs, mutes and ports at random. Its seed 541 found a call without audio: an endpoint that refuses
to make offers kept an old answer as its description, so its peer never learned that it had to ask. After the fix, 100,000 seeds pass.

A scripted phone found a wasted exchange. With the unhold signal before the offer, the peer asked its own endpoint for an offer, and both were answered with silence. The offer now goes first.

## Prompts and recordings

The switch could refuse `play` on a trunk that declares no media server. But an owner learns that only from a heartbeat, and a join can bring a SIP leg into a running recording. So the trunk reports
the failure as a signal, which is the SDK's default. `playback.started` still appears, as it does for any playback, and is followed by `failed`.

## JAIN SIP

It supplies the parser and the transactions. Its dialogs are off: they cannot be serialized for a handoff. The adapter's own are one record of seven fields.

| Found | Change |
| --- | --- |
| At 150 calls/s each way on three shared cores, the parser's thread had 1,151 of 2,240 CPU samples, and 995 of them in a scan of all transactions for each repeated 200. The delay caused more repeats. | A lookup by branch: 94 samples. A CANCEL had the same scan. |
| The parser's queue is unbounded, and it answers malformed datagrams from anyone. | A bounded queue that filters by source before parsing. With a custom socket factory, each message left from a new socket, and no response returned, until `udpFlag` was set by reflection. |
| Overriding `getNextHop` left ACKs going to the host in `Contact`. A test with an unresolvable `Contact` showed it. | A router for every request |
| The parser's thread repeated a 100 after the 200, at which sipp aborts. | Repeats run on the trunk's thread. |
| On a busy machine, a cold adapter took over 1 s to reach a 200, and billed the answer that late. | A signal has the time at which its datagram arrived. |

An `incoming` has a generated request id, not one from the Call-ID. That avoids offline shards and stays in the site. The adapter drops repeated INVITEs itself, and after its restart a derived id would only
return the leg of a dead instance.

## Load

`sip-load.test.ts` on 32 quiet cores, with cold processes and a switch node killed halfway:

| Calls/s each way | Runs | Result |
| --- | --- | --- |
| 500, for 30 s | 3 | All 30,000 calls complete. The largest errors of a billed time are 23, 56 and 25 ms. |
| 1,000, for 15 s | 3 | Inbound calls get 503, from about the 800th. Whether the adapter or the cold cluster refuses them is not diagnosed, and a warm run is not measured. |

## Testing audio

baresip 1.0 removes its `sndfile` filter from a stream that is not `sendrecv`, and never restores it. Every leg that waits for its peer is inactive, so the first tests saw empty files while RTP flowed.
The test now reads the speaker, through ALSA's file plugin and a paced pipe.
