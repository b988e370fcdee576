# Gateways that are all starved close their streams (open)

- **Symptom:** With a quarter of their CPU time for 15 s, all gateways closed streams 49,000 times, and had not recovered 27 s later. [That run](../decisions/gateway-capacity.md#the-cliff) preceded most of the
  rules for saturated gateways, and has not been repeated on the present code.
- **Cause:** Not isolated. By reading, those rules leave two ways. A replica with no leader serves for 15 s only while its peers' reports say that they are saturated, and a report expires after 2.5 ticks of `StreamBalancer`, so
  gateways that are too starved to report fall back to 0.8 s. And 15 s without an applied entry close the streams in any case.
- **Fix:** None was tried. A longer life for the reports would let a gateway that is cut off during an overload hold its streams, with no events, for as long.
- **Test:** `StreamBalancerTest.closesNoStreamWhileTheOtherGatewaysAreTooStarvedToReport`, an expected failure, shows a degraded gateway that closes its streams once the reports have expired.
