# Delayed heartbeats moved a node's clock back

- **Steps:** One switch node is cut off from three gateways for 10 s, and the links then deliver what they held.
- **Result:** 18 exact bills ended 3.7 s early.
- **Cause:** The cluster's time is the median of the clocks in heartbeats. The highest sample of the last 2 to 4 s counted, so after a longer cut, a majority of the peers voted with heartbeats that were seconds old.
- **Fix:** A heartbeat's echo gives an upper bound of its sender's clock. While the bounds are far apart, the peer votes for the current median. `ClusterClockTest.ignoresHeartbeatsThatWaitedInCutLinks` fails without it.
- **Rejected:** Letting the highest sample decay slowly. A node of 0.3.0 reports no steps, so one wrong sample of it would count for hours.
