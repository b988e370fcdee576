# Limits of tenants

**Problem.** One client company's campaign of 6,000 new calls a second had no limit. Its limits must hold for the whole cluster within 10%, although one site may start 70% of its calls,
and through the loss of a site, with no reports from every node to every other.

**Decision.** Switch nodes lease parts of each limit from one allocator, which is the reachable switch node with the lowest id. [Call ownership](../../docs/contributors/calls.md#limits-of-tenants) has the design.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| An equal part for each shard, as `max_new_calls_per_second` has | A site with 70% of the traffic and a third of the shards would get half of the limit. A `max_calls` of 20 cannot be divided by 192. |
| Each node gets a rate in proportion to its recent demand | Every node needs a burst of one call, so a limit of 5 a second admits 24 at once on 24 nodes. |
| The controller's or the feed's leader allocates | Calls must continue while every sequencer is down. |
| Each node reports its total of live calls | A lost node's calls count twice or not at all until its shards have owners. A count by shard has neither problem. |
| **Leases, on demand and in advance** | A tenant at its limit waits one round trip to the allocator for a new call. |

## Results

`TenantLimitTest` has the simulated ones: `max_calls` is exact from 0 to 300, also through the isolation of the allocator, and the rates are within 10% from 2 to 500 calls a second over links of 70 ms.

An independent test on real processes (a model) offered three times each limit. They held within 10% in windows of 2 s through kills and the loss of a site, except for one window of 58 calls a second against 50, when the allocator was killed:
its successor starts with a full bucket. That test found these faults:

| Fault | Cause | Change |
| --- | --- | --- |
| A paused allocator's return stopped saturated tenants for 1.8 s | It charged the 6 s of use that its substitute had granted | A gap in a node's report numbers resets the tenant |
| Events of 30 kB gave 27 kB/s against 10 | The debt was capped at 2 s | The cap is at least 256 KiB. Then 9,944 bytes a second. |
| `dial` and `park` made 692 calls against 5 | Splits were free | They are refused from 10% above the limit. Ten loops still reached 42 against 20 before that began. |
| Four applications of one tenant took all of `max_live_call_memory` | Memory was shared by application | A named tenant's calls are charged to one key |
| A tenant of 25 calls a second had 6 refusals in a stall of 2 s | Its reservation had a burst of 2 on each loop | A tenant reserves at least 10 calls a second on each loop |

## Splits and fallbacks

| Fault | Cause | Change | In `TenantLimitTest` |
| --- | --- | --- | --- |
| Concurrent parks made 62 calls against 20 | A flag refused splits, and it lagged by two reports | A split takes a lease of `max_calls` or of its tolerance, and waits for a grant if it has none | 40 calls against 20, then 22 |
| Fallbacks gave 3 to 4 times the event bytes | The 5% that commands keep was charged with the size of the request, which can cause ten large events | Steps wait like commands. Commands, steps and timers are charged with the size of their events. | 1.6 times, then within 10% |

A local allowance of splits for each node needs no wait, but it either refuses far below the limit or exceeds it by the number of nodes. It was not built.

## Open

- [Retention between tenants](../bugs/tenants-1-shared-size-cap.md), and [the signals of a shared trunk](../bugs/tenants-2-signals-of-shared-trunk.md).
- `max_new_calls_per_second` could be one more lease, and would then hold for skewed sites too.
- The allocator's work for a report grows with the nodes times the limited tenants. It was not measured on a large cluster.
