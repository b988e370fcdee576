# Changing certificates and secrets while running

## Problem

All generated certificates expired in the same second, with no warning. Renewing one needed a restart, and changing the cluster secret needed a
full stop. HTTPS used the peer certificate, which must allow client authentication; public authorities no longer issue those.

## Decisions

No option was measured, since none is on the data path.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a node notices new files | It compares their contents every 2 s | A signal or an API call needs a step on each host. Modification times and inotify miss a swapped symbolic link or a copy that keeps times. |
| A certificate and its key are replaced one after the other | The new files must complete a handshake with themselves first | Loading alone was not relied on to detect a key that does not match. |
| Secret rotation | Each side signs with both of its secrets, and one match suffices. That takes two passes over the nodes. | Signing with one secret and accepting two takes three passes. |
| Tickets during a rotation | One signature for each secret | With a single signature, either pass has nodes that refuse other nodes' new tickets. |
| The audit log | The receiving node's own log, with one record before the action and one after | A replicated log cannot record `recover`, which runs without a majority. |

Only a request that has the needed scope is logged, so that an application without it cannot fill the log's bounded queue.
