# A slow gateway got new calls refused

- **Found by:** a review of the journal (a model).
- **Symptom:** With one gateway short of CPU, the cluster admitted as little as a quarter of its usual new calls.
- **Cause:** Admission treated the gateway's delivery latency like the delay of commands.
- **Fix:** It measures events when they reach the gateway, before any consumer's work, and that age never lowers a limit below the usual rate.
  It counts only if a majority of the gateways report it, because one gateway's replica of the feed can lag by itself.
  A saturated core thread counts only on a node that owns calls or takes commands.
- **Cost:** Admission no longer protects gateways whose delivery threads are overloaded.
- **Test:** `AdmissionTest.admitsUsualCallsWhileOneGatewayIsSlow`, `admitsSurgeWhileOneGatewayIsSlow`, `admitsUsualCallsWhileConsumersSaturateOneGateway` and `limitsSurgeWhileEveryGatewayGetsEventsLate`
