# 33 of 20,000 simulation seeds failed after trunk instances

`./callswitch simulate --seed 300000 --runs 20000` at ba113e79. Later changes draw other schedules, so each cause in the product has a fixed test.

| Failure | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| A due timer does not fire | 22, such as 300472 | An instance restarted, and so did all nodes, before any log had its name. Its legs waited for `trunk_timeout`. | An instance's id contains a hash of its name. |
| A signal is never confirmed | 313639 | A leg that never rang was adopted after its deadline. The owner withheld the grant as an expired dial, and the timer waited for the adopter, forever. | An adopter's directive is always sent. |
| `BILL_MISMATCH` | 304184 | A handoff lost the leg's lower bound of time, so two wrong clocks dated its release 150 s early. | The handoff's time is that bound. |
| A correction is missing | 313620 | An instance that started after an unassigned leg's creation could not confirm that it had no phone. | An unassigned leg never had one. |
| A correction is missing | 5, such as 306890 | The checker: a peer in a blind transfer's source had lost its record, which makes the estimate final. | It counts those peers. |
| A correction is missing | 317777 | The simulation: an instance handed off a leg whose record an estimate awaited, and exited. | It reports that record as lost. |
| `CORRECTION_MISMATCH` | 312098 | The checker counted a hold that preceded its answer in the same microsecond. | That order is uncertain. |
| A `bridge` gets no final result | 307883 | A link between sites was limited to 15 kB/s for good, and resends of the join filled it. | A join backs off its prepares. |

Of 2,500 later seeds, one failed in the checker: it required a correction where a ring timeout had preceded a join, which makes the estimate final. The phone had rung after that deadline, so its bill hid it.

## Still open: 6 of 20,000

`./callswitch simulate --seed 600000 --runs 20000` at 997bda8d. None is diagnosed.

| Failure | Seeds | Seen so far |
| --- | --- | --- |
| A needless estimate | 608373, 608477 | In the first, a phone's own hangup is marked as an estimate, and corrected to the same figures 5 ms later. |
| A correction is missing | 610401, 610610 | In the second, the leg was dialed after its call's overdue `max_duration_ms`. |
| A correction ends after its phone's hangup | 616160 | |
| An `attended_transfer` gets no final result | 615107 | Seed 1014 failed likewise at c3426a99. |
