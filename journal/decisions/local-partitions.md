# Partitions in a local cluster

**Problem.** Fault tests must cut a real process off from its peers, on a developer's machine and in CI.

| Option | Result |
| --- | --- |
| Firewall rules or network namespaces | Need privileges and Linux. |
| A switch in the node that drops messages | Puts fault code in production, and bypasses the sockets that are under test. |
| One relay in front of each node | Cannot cut the connections that the isolated node dials, because a relay does not know who dialed. |
| One relay per direction of each pair, set through `peer.dial_addresses` (chosen) | Works under TLS, and the setting is also what a node behind NAT needs. |

Only the links of the nodes that a test names are relayed, since a relay adds a hop and CPU. A cut relay stops reading and closes
nothing: a closed socket would start an election at once and hide the cost of detection by timeout.

Child processes watch their standard input, which the parent holds open. A shutdown hook alone would leave them running after
a SIGKILL of the parent. A child that is paused at that moment ends only when it is resumed.
