# Hosts that withhold CPU time

**Problem.** At 250,000 events/s on shared hosts, up to a fifth of the machines had 35-55% steal time, for seconds or for minutes. Health by delay alone missed them in three ways:

| Node | Observed | Cause |
| --- | --- | --- |
| A gateway | A median delivery of 280-490 ms for 18 s before it was degraded | Its neighbors were busy, which raised its limit to 400 ms. |
| The same, 15 s later | It got 28 streams back, and delayed them by 6 s | With no streams it had no delay. |
| A switch node | It refused new calls for minutes, and their retries reached the timeout of 120 s | Admission kept its delay under the 300 ms that a busy node may have. |

## Options

| Signal | Result |
| --- | --- |
| The mean delay of probes and syncs (`2582ee50`) | Over 588 samples of gateways, it was 4, 6, 9, 10, 17 and 23 ms for each further 10% of steal time. On noisier hosts, the neighbors' means rose too. A gateway at 53% then counted as healthy, and got its streams back. Replaced. |
| **Steal time, as a part of the machine's demand** | Chosen. It needs no load, and the warning can name the cause. It covers only Linux guests, and no container quota. |

Steal time alone moves nothing: it lowers the delay that counts as slow to 50 ms, and extends the recovery. A move interrupts streams, and many machines at 30% still deliver within 200 ms.

## Result

Both runs used the same 32 switch nodes and 12 gateways, minutes apart. The second also has other commits, so the figures do not isolate this one.

| | Mean delay, 5 minutes | Steal time |
| --- | --- | --- |
| The most refusals on one switch node | 27,600 a second, for 30 s | 13,764 in 20 minutes |
| The longest latency on a generator whose streams kept up | The timeout of 120 s | 8-10 s |

In the second run, a node was degraded about every 12 s. Its 20 minutes had 487 handoffs and 6 elections.
