# What a site is

In 0.3.0, `init` could not name a zone. With six switch hosts listed zone by zone, the loss of one zone took 24 to 28 of 60 calls offline. With `--site`, it takes none.
[The data path](site-data-path.md) has its own entry.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| A site beside the failure domain? | One label, which defaults to the host | Two levels would need two spreading rules. With three sites, one voter in each already separates hosts. With fewer, the planner separates the hosts of the peer addresses. |
| Does a label mean distance? | No. Timers and routes use the round trip, which heartbeats echo. | By default each host is a site, and zones are 1 ms apart, so "the same site" would have switched off every optimization for neighbors. |
| When is a node distant? | From a round trip of 5 ms, to another *named* site | The round trip alone: on three starved cores, the minimum over 5 s reached 4.4 ms on the loopback interface, so an overload could have ended the balancing of streams. |
| Which majority keeps a node online? | The sum of each site's sign: +1, -1, or 0 for an even split. Then the nodes, then the sequencers. | "A majority of sites, each by a strict majority": with two nodes a site, two failures of six would stop all calls. Equal weights for sites: after a site's loss, one failure in each other site of three nodes would. |
| Which majority reserves a recovery's generation? | Still that of the nodes | Labels can change, and two majorities under different labels need not intersect. |
| A site that never leads | It campaigns last, and hands off at once | Never campaigning is not live: if it alone has a committed entry, no other voter can win. |
| Changing labels | One change for all nodes | Node by node, each step plans moves that the next one undoes. |
| A lost site | Its nodes are not marked lost, and a lost node is never replaced by a second voter in one site | The second rule alone: nodes are marked one at a time, so each one's replicas would be placed on its dead neighbors, and copied at their return. |
| What does a site's loss stop? | Each leader counts its caught-up voters | The placement is safe the moment that labels change, minutes before the replicas are. |
| The feed's voters | Five only if no site then has three | |
| A flapping site | No leadership returns for 15 s after a second failure, and streams return after several probes | Not measured alone |

With three sites of three nodes, the new majority stops at two failures in each of two sites, where that of the nodes served on. Two failures in distinct sites already stop some shards there.

## Recovery from one site

`recover --lost-site` marks the named sites' nodes as being removed. The planner already counted such a disk as lost, and such a node as absent from the majority,
so no new protocol was needed. The mark is stored only once the recovered controller has a leader; after a crash in between, the same command has only that step left.

Restarted survivors were the trap: a node whose groups all lacked a majority never finished its witness check, so it had no tokens and answered no request.
It now starts after 10 s with any one peer. Its unverified groups stay closed, as in any partial start.

A returning node is not refused at the handshake, on purpose. Its first heartbeat with a survivor tells it the generation, which closes its replicas.
Refused, two returning sites would go on as a second cluster. Until that heartbeat, nothing but the operator's word prevents that.
