# A collapse at many times the capacity did not end

- **Found by:** a review of the journal (a model).
- **Symptom:** Admission did not recover new clusters at 125,000 to 201,000 events/s. See [the earlier work](../decisions/delivery-at-high-rates.md).
- **Cause:** The queueing model shows two. A new node takes any demand for the usual one, and always admitted a quarter of that.
  After two minutes, a standing queue also became the usual latency. Whether those runs had these causes is not known.
- **Fix:** While a node is saturated, the floor keeps falling and its usual latency does not rise.
- **Test:** `AdmissionTest.recoversFromOverloadThatBeganWithTheFirstTraffic`
