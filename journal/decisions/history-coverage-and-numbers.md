# What a search covers, and when two numbers match

## Expired ranges

A search of an expired range returned an empty 200, like one for a caller who never called.

| Option | Result |
| --- | --- |
| 410 for such a range | Breaks every search without `from_time` once one event has expired, and hides the retained part |
| Report now minus `event_retention` | Wrong under the size cap, and for events that a lagging subscription keeps |
| Report the highest time of any expired event (chosen) | Exact although times do not ascend with offsets. A replay from a time already uses it. |

It is read after the search, so it includes what expired meanwhile.

## Numbers

The history needed all digits, and the search of live calls a substring. So `617-555-0123` found a live `+16175550123` but no ended one, and
`+1 212 555 0152` missed a live `12125550152`.

| Option | Result |
| --- | --- |
| Normalize to E.164 with libphonenumber | Needs a default region, which a switch with customers in many countries lacks |
| Index every suffix | About five times the postings for numbers |
| Hash the last 7 digits, and compare the candidates exactly (chosen) | The same postings. A number that shares those digits costs one more candidate, which was not measured. |

Two numbers that both state a country code must be equal, so `+1 212 555 0152` does not find `+44 1212 555 0152`.
