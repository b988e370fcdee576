# 33 of 20,000 simulation seeds fail (open)

`./callswitch simulate --seed 300000 --runs 20000` at ba113e79, in 11 minutes on 32 cores. Before trunk instances and fallbacks, 2 of 3,000 failed.

| Failure | Seeds | Known so far |
| --- | --- | --- |
| A due timer does not fire | 300472, 302262, 303520, 304106, 306245, 308732, 309569, 310554, 312059, 312440, 312741, 312976, 313275, 313954, 313964, 314193, 314894, 316683, 318274, 318897, 319336, 319816 | In the first two, the call has a leg that never signaled, and instances were cut off or restarted. That leg probably belongs to a dead instance, whose watermark never advances. |
| A correction is missing | 306890, 307054, 307884, 310580, 311887, 313620, 317777 | Not examined |
| `BILL_MISMATCH` | 304184 | The phone's record is about 150 s early, while two switch nodes had wrong clocks. The bill ends at the call's deadline. |
| `CORRECTION_MISMATCH` of `hold_ms` | 312098 | Not examined |
| A `bridge` gets no final result | 307883 | Not examined |
| A signal is never confirmed | 313639 | Not examined |
