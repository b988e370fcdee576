# Proxies and changed addresses in the Java SDK

**Proxy.** The SDK ignored `http.proxyHost`. It now opens a `CONNECT` tunnel for every URL. Plain requests in absolute form would pass more proxies, but WebSockets and TLS
need the tunnel anyway, and a proxy may buffer an event stream.

**Addresses.** The SDK looked its host up for each connection, but the JVM answers from a cache for 30 s. A command to a gateway that was back after 9 s ended with `outcome_unknown`.

| Option | Result |
| --- | --- |
| Set `networkaddress.cache.ttl` | Changes the whole application, and has no effect after its first lookup. |
| Netty's DNS resolver | Not built. It bypasses the system's resolver, and needs a native library on macOS. |
| **After a failure, change the letter case of the name** | The cache's key is the exact string. With a resolver provider whose answer changed, a request succeeded 569 ms later. It was not run against a DNS server. |

I had assumed that every resolver ignores case. That of `jdk.net.hosts.file` does not, and the host became unknown. So an unknown spelling falls back to the exact name, and with it to the cache.
