# The TLS engine

**Problem.** With TLS, `shift-change` on 24 switch nodes had a p99 of 1.2-2.6 s, against 161-304 ms in plaintext.

The JDK's AES-GCM uses the processor's instructions only once the optimizing compiler has reached it, and its engine allocates
for every record. Netty can use BoringSSL instead, which needs one dependency. Each row is one run on a new cluster of 24 switch
nodes with 2 cores, measured from 35 s after the first call. The engines alternated.

| Code | Engine | p99, ms | Commands' p99 | First minute's p99 | Server cores | A switch node's RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `a2537c2` | JDK | 671-771 | 143-167 | | 22.1 | 406 |
| | BoringSSL | 148-295 | 115-155 | | 21.5 | 299 |
| | JDK | 353-462 | 221-228 | | 21.9 | 392 |
| | BoringSSL | 146-510 | 101-172 | | 21.6 | 299 |
| `1d1f076` | JDK | 82 | 116 | 277 | 21.4 | 340 |
| | **BoringSSL** | 67 | 82 | 160 | 20.3 | 306 |

A range spans the five generators; one of them is missing from the third row. In the profiles, the engine's share fell from 8.7 to
5.4% of a switch node and from 6.5 to 5.6% of a gateway.

The guess that the cipher was too slow to keep up was wrong: no thread was near its limit. The JDK's engine grows a switch node's
heap by up to 100 MiB, and heap growth is a known cause of stalls on these machines ([node-jvm.md](node-jvm.md)), which probably
explains the difference. The p99 of seconds on one generator did not recur with five generators in place of two.
[scale.md](scale.md) has the likely reason.

## Costs

- The distribution grows by 6 MB, for five platforms. On any other, Netty uses the JDK's engine, which
  `-Dio.netty.handler.ssl.noOpenSsl=true` also selects. The Java SDK does not depend on BoringSSL.
- A failed handshake says "General OpenSslEngine problem", so logs and `init` report the root cause instead.
