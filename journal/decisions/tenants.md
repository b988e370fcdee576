# Tenants

## Problem

With an ordinary token, one client company of an outsourcer read another's caller, joined its call as a monitor and hung it up. The API has dozens of routes, and
gateways render each event once for all readers, so a check in each route would sooner or later miss one.

## Decision

**The tenant qualifies the application's name**, as `acme/crm`. Request keys, subscriptions and budgets already used that name, so they became separate with no change of their own.
The default tenant is the empty string: stored data needs no migration, and its calls and events have no extra byte.

**Two checks.** `Proposer.resolveCall` hides a call from other tenants before outcomes and forwarding. `TenantFilters` adds the reader's tenant to every filter where the gateway takes it.
Each tenant has its own selection index, so an event looks up only its tenant's streams and those of `*`. `tenants.test.ts` sends every operation of the API description with another tenant's ids
and with unknown ones, requires equal responses, and fails on an operation that it has no probe for.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A forgotten call has no tenant, and was 410. Polling a foreign id would show 404 turning into 410, 15 minutes after that call ended. | 404 for foreign, forgotten and unknown ids. A UUIDv7 that is old enough to have run gets 410 for all three. A late retry with another kind of id loses its 410. | The tenant in the call id, which changes a public format. 410 for every foreign id, which differs from an unknown one. |
| A deleted tenant's events and subscriptions remain | Its id stays reserved | Deleting its data: events are in shared segments |
| A trunk changes its tenant | Only from `default`, or to `*` | "While it has no legs", which was built first. In a test, a leg that waited for an instance was then dialed by the new tenant's trunk. A fallback could do the same. |
| One tenant's events expire another's | The sum of `max_event_bytes_per_second` bounds the rate, and the status warns if that sum does not fit the size cap | A limit derived from the cap, which would refuse calls because a disk is small. Retention by tenant, which needs segments by tenant or their rewriting. |
| Shares of memory, connections and subscriptions were by application, so four applications of one tenant took everything | A tenant also holds at most eight times what is free | Counting a tenant as one application, which lets one of its applications exclude the others |

## Cost

`outsourcer` at scale 0.04 for 20 s: 10,000 events/s and about 2,900 streams. One switch node, one gateway and `bench` shared four cores of a machine with a load average of 30 to 80.
The four variants ran in turn, three times. The figures are the servers' CPU time for each event, in µs.

| Variant | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before tenants (`fe7d36c2^`) | 172 | 160 | 156 |
| With only the two commits that enforce them, and no tenant | 178 | 162 | 152 |
| `d187ed90`, no tenant | 166 | 166 | 170 |
| `d187ed90`, 40 tenants | 181 | 170 | 190 |

An unused feature costs less than the runs differ. Forty tenants cost 3 to 12%, which includes the accounting for their limits and a client for each; that was not divided further.
An event's JSON grew from 555 to 576 bytes. This does not show the cost at 250,000 events/s, where the work for each cycle is a smaller part.
An unfiltered stream of a named tenant does not use a page's shared encoding.

## Wrong guesses

- An acknowledgment by call id looked harmless, but its answer told whether a foreign call had events. `OffsetSearch` now checks the tenant.
- Any tenant record first switched on the 404 for forgotten calls, so setting only the default tenant's fallback changed a cluster that had no tenant.
- `GET /v1/tenants` showed a default fallback's number and text to a token that redacts them.
