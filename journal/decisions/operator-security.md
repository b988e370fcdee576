# Trunk keys, metric names and the quarantine

## Trunk keys

Every trunk had `cluster.trunk_secret`, so any trunk could connect under another's name and receive its directives.

| Option | A new trunk | Revoking one trunk | Result |
| --- | --- | --- | --- |
| A secret for each trunk in `node.yaml` | Restarts every node | Restarts every node | Not built: `bench --cluster` creates trunks at run time |
| Tokens in the controller | Immediate | Immediate | Not built: the controller stores hashes, and a handshake proves a secret without sending it |
| HMAC of the name and a version under `trunk_secret` | No change on nodes | A rolling restart | Chosen |

The version travels in the hello, so the old and the new key both work during a rotation.

## Names in `/metrics`

The three subscription gauges listed every application and subscription to any client, although the API hides one application's
subscriptions from another.

| Option | Result |
| --- | --- |
| Require a token | Rejected: a node with an empty disk cannot check one, which is when its metrics matter most |
| A second, authenticated path | Rejected: an operator who omits the second scrape job silently loses the expiry alert |
| Without the `metrics` scope, export each gauge's maximum with no labels | Chosen: the same alert rules fire in both cases |

## Quarantine

A soak left 830 MiB in one node's quarantine, and the only signal was a counter that a restart cleared. Deleting by age would break the
rule that suspect data is kept. The gauge reads the directories at each scrape, off the core thread, so it survives restarts and
falls when the operator deletes the files. The alert starts at 100 MiB, because a power loss routinely quarantines a small torn tail.
