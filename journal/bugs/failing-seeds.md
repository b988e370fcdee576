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

## The next 6 of 20,000

`./callswitch simulate --seed 600000 --runs 20000` at 997bda8d. All six were faults of the product, and each has a test that fails without its fix.

| Failure | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| A needless estimate | 608373, 608477 | A call had one timeout for all its waits. A command had used it up during a cut, so the returning trunk's hangup did not wait for the next report. | Each leg's signals get their own timeout. |
| A correction is missing | 610401, 610610 | A leg that was dialed after an overdue `max_duration_ms` ends at its set-up, whatever its peers did. It was an estimate all the same, and needed a lost record. | Such a bill needs the watermarks only through its cause. |
| A correction ends after its phone's hangup | 616160 | The replay knew only the recorded hangups as pending, not the one that the action had applied. An earlier hangup of a peer then released that leg at the later join. | The applied hangup counts too. |
| Two sites make no progress without the third | 615107 | A replica was moving within the third site, which thus had two of four voters. | [The two share a vote](../decisions/paired-voters.md). |

## Later ranges

| Failure | Seed | Cause | Fix |
| --- | --- | --- | --- |
| `hold_ms` is 1 ms too long | 704122 at db3773e3 | The simulation: a hold was saved, its acknowledgment was lost, and another instance adopted the leg. The checker never learned of it. | A signal is recorded when a node acknowledges it. |
| A correction is missing | 706937 at db3773e3 | An overdue ring timeout released a leg after a later departure, which made the estimate final, although it also lacked signals. | Any estimate that lacks signals is corrected. |
| A correction ends after its phone's hangup | 711339 at db3773e3 | The hangup fired an overdue ring timer, which released the same leg at a later departure. An owner could do the same to a bill. | The hangup that is being applied counts as pending. |
| A phone's record is 241 s ahead | 710940 at db3773e3 | Two restarted nodes sent their wrong clocks to a trunk before they had heard any other. Slow clocks would have shortened bills. | A node polls no trunk in its first 500 ms. |
| A correction ends after its leg's release | 720889 at 135b26be | The replay ended a lost leg with no phone at time 0, which the timers read as no limit. A later ring deadline then released its peer. | That leg stays until the action. |

Most failures need a trunk's fault, so about 25,000 more seeds ran from 0a456367 on, with only the trunk's faults, one-way cuts, pauses, crashes and clock jumps (`SeedRun.runSeed(seed, faultTypes)`).

| Failure | Seed | Cause | Fix |
| --- | --- | --- | --- |
| An exact bill is 1.1 s too long | 803820 | A node with a wrong clock reached no other, and kept a watermark from that clock until it became an owner. | An offline node takes no watermark, and a step of the clock voids any report in transit. |
| An `attended_transfer` never gets a result | 804217, 807616 | Each run checked the addressed call first, which restarted the timeout of the wait for the other source. | Only the last check of a join restarts it. |
| A correction is missing | 808633 | The checker: a leg that the same action had ended lost its record, which makes the estimate final. | It counts those legs. |
| A correction is missing | 837224, 838345 at 10eb4a65 | The simulation: an instance handed off a peer whose record an estimate awaited, and exited. That peer had been split off, or had no phone yet. | It reports those records as lost too. The estimate stays final, as the manual says. |

One of the seeds 600000 to 619999 failed at 78e96213. In 613533, an instance was cut off while two of its three switch nodes were replaced, and the lasting fault then hit the third.
No trunk can reach nodes whose addresses it never got, so the test required the impossible. The lasting faults of nodes now start once each instance knows a majority of the switch nodes, which it must learn within the usual minute.
Two reviews (models) found that slightly looser than the minimum, which is one known node that the fault spares.
