# Peer transport

All figures come from one 8-core machine that was also running builds (load average 14 to 30). They are thread CPU times and
medians; tail latency could not be measured there.

## Pacing

**Problem.** A thread that wakes for every message spends its time in `epoll_wait`, `read` and `write`.

| Option | Result |
| --- | --- |
| Netty's own loop, with a timer that delays the flush | Saves writes, but each packet and each submitted task still wakes the thread. Not built. |
| A fixed tick | Adds half a tick to every hop of an idle cluster. Not built. |
| Own loop on `ManualIoEventLoop` that parks between cycles, under a token bucket of 16 cycles (chosen) | A parked thread is not in `epoll_wait`, so senders pay for no wake-up. An idle thread has tokens and reacts at once. |

Two schedulers echoed 25,000 small messages a second over loopback, three alternating runs of 2 s each:

| Interval | Cycles/s | Cores, both threads | Median from submission to echo |
| --- | --- | --- | --- |
| 0 | 14,000-14,500 | 0.58-0.62 | 0.10 ms |
| 250 µs | 4,000 | 0.30-0.34 | 0.37 ms |
| 500 µs | 2,000 | 0.17-0.21 | 0.74 ms |
| 1,000 µs | 1,000 | 0.10-0.11 | 1.5 ms |

A cycle costs about 40 µs of CPU, and each hop waits half an interval. Nodes have since replaced this with rounds; see
`latency-breakdown.md`.

## Codec buffers

The first version serialized straight into pooled direct buffers and parsed straight from them, on the guess that avoiding a
copy must be faster. It was not. For a 203-byte message, in a JVM that also uses the array codecs, three runs each:

| | Encode, ns | Decode, ns |
| --- | --- | --- |
| Direct buffer (commit b687269) | 282, 304, 144 | 337, 315, 127 |
| Array and one copy (chosen) | 62, 60, 88 | 89, 87, 150 |

Direct decoding won one run of the three. Arrays also let each write use a direct buffer of the exact size, so a blocked peer no
longer pins a mostly empty buffer for each cycle.

## Who dials

If only the lower id dialed, a restarted node would wait for its peers' backoff, and a node that the others do not know yet
could never join. So both sides dial, and if both succeed, both keep the connection that the lower id dialed. The hello
carries a random process id, so a restarted peer replaces a half-open connection at once.

Silence is counted in timer ticks, not elapsed time. Otherwise a process that resumes from a pause would close every connection.

## epoll against io_uring

Commit `59dd873` selects Netty 4.2's io_uring transport with `-Dcallswitch.ioUring=true`, for sockets only. The two alternated three times on an
otherwise idle 8-core virtual machine.

| Load | Transport | Cores | p99, ms |
| --- | --- | --- | --- |
| Replication alone, 100,000 entries/s | epoll | 1.77, 1.83, 2.07 | 4.5, 4.9, 11.9 |
| | io_uring | 2.14, 1.86, 1.94 | 10.2, 7.1, 7.8 |
| `shift-change` at scale 0.1, 6 consumers | epoll | 3.6, 3.8, 3.8 | 11, 14, 19 |
| | io_uring | 3.7, 4.0, 3.9 | 18, 14, 16 |

io_uring was removed. It saves entries into the kernel, but a cycle makes only a few, and TCP and wake-ups cost the same.

The first cluster run lost its WebSockets. Netty removes the HTTP encoder when the write of the upgrade response completes, which epoll nearly always
does at once and io_uring does later. The server now removes the encoder itself.
