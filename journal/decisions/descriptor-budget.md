# The descriptor budget

## Problem

With a limit of 1,024 descriptors, 930 client connections left none for the next file, and a failed open stops a node. The only cap was
`http.max_connections`, 50,000 by default. At that cap the node closed whichever connection came next, usually another application's.
A connection that got 429 for its quota also stayed open for five minutes.

## Options

| Option | Verdict |
| --- | --- |
| Refuse to start unless the limit covers 50,000 connections | It breaks small installations that never come near it. |
| Subtract the descriptors that are open at the start | The warm-up starts a second server later, when clients may already hold most of them. A fixed reserve is predictable. |
| An equal share per application | The number of applications is not known, and one of them usually has nearly all the desktops. |
| A dynamic threshold, as switches share packet buffers | Chosen. An application may hold four times what is free, so a newcomer always finds room. |

A connection has no application until its first request. At the limit the listener stops accepting, which costs no descriptor, and closes
connections that have shown no token within 300 ms. The peer port had the same fault, and uses the same limiter for its handshakes.

## Measured

Each node had 1,024 descriptors and got 1,200 connections at once. Meanwhile another application created 30 calls, each on a new
connection. The machine was shared, and the JVMs were cold.

| The 1,200 connections | Result | Most descriptors | The other application's slowest call |
| --- | --- | --- | --- |
| Streams, six runs | 359 served, 841 got 429 | 608 | 73-510 ms |
| Requests that keep their connection | The same | 447 | 747 ms |
| Silent, two runs | Closed at the limit | 605 | 600-667 ms |
| Silent, on the peer port | Closed at the limit | 218 | 115 ms |

No node exited, and there was no election. In two stream runs, one of the 30 calls got a connection reset. Its client had pooled an idle
connection that had only read `/metrics`, so the node did not know its application and closed it just as it was reused. The three
runs without such a connection had no failure.

The first version took up to 2.2 s, and closed 279 of the 1,200 streams with no response. Their requests had arrived, but the busy delivery thread had not read them
within 300 ms, and one of them could have been the other application's. A connection's own thread now reads once more before it closes it.

A replay of live calls opens all its segments at once. The reserve covers the usual 20 to 130, but nothing enforces that bound.
