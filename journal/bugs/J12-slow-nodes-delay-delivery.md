# A gateway with a slow link to its consumers keeps its streams (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** `gray-failure` misses its limit when a gateway's link is slow. See [the earlier work](../decisions/gray-failures.md).
  It held in one run of 0.3.0 on 32 idle cores.
- **Cause:** A node's health includes no delay in its consumers' sockets, so a link that still passes the peers' probes in time looks healthy.
- **Open:** No fix was built. A count of full sockets would let slow consumers evict all other streams of a healthy gateway, and a filtered
  stream's backlog never fills its socket. A fix needs each connection's round-trip time from the kernel.
- **Test:** The expected failure `GrayFailureTest.gatewayIsDegradedIfOnlyItsLinkToTheConsumersIsSlow`
