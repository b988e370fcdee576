# A gateway with a slow link to its consumers kept its streams

- **Found by:** a review of the journal (a model).
- **Symptom:** `gray-failure` missed its limit when a gateway's link was slow. See [the earlier work](../decisions/gray-failures.md).
- **Cause:** A node's health includes no delay in its consumers' sockets, so a link that still passes the peers' probes in time looks healthy.
- **Fix:** The gateway [moves only the streams whose sockets are full](../decisions/stream-storms.md#a-full-link), and its health does not change.
- **Test:** `GrayFailureTest.streamsLeaveGatewayIfOnlyItsLinkToTheConsumersIsSlow`, and `StreamBalancerTest`. No run with a real slow link has shown it.
