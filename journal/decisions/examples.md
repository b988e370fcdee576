# How each example survives its own crash

| Example | Method | Rejected, by reasoning |
| --- | --- | --- |
| Billing | The offset in the effects' transaction | `ON CONFLICT DO NOTHING` on the leg id, which would hide a duplicate delivery from the test |
| Assistant | Request ids derived from events | An attempt counter in memory, which would give a redelivered event another command and so `request_id_conflict` |
| Queue router | A snapshot, then a read of each changed call | `dial` within the caller's call, which needs stored state to release the remaining party; `blind_transfer` with `keep_on_failure` does not |

Billing also saves the offset of heartbeats. Otherwise, after a day with no hangup, retention would pass the stored offset,
and a restart would get `cursor_expired`.

The billing test needed an independent record. A phone knows only the times of its own signals, so the simulator got numbers
that hang up by themselves, and the test joins calls by `conference`, which releases no leg.

| Run | Node kills | Billing kills | Legs | Result |
| --- | --- | --- | --- | --- |
| First, 103 s on a busy machine | 4 | 28 | 1,896 | Every leg's talk time equal to the millisecond |
| Halved for CI, 14 s | 2 | 13 | 652 | The same |
| A planted bug skips 5 offsets at each start | 2 | | | The test fails, with unbilled legs |
