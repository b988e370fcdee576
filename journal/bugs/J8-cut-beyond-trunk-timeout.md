# A long cut shortens a bill

- **Found by** a review of the earlier journal entries (a model).
- **Symptom:** a trunk that is cut off for over 60 s has its legs ended with short estimates, and its undelivered signals have no event.
- **Cause:** a cut trunk and a dead one look the same.
- **Fixed:** those signals were confirmed to the trunk as saved. They are now rejected (`BillingScenariosTest.confirmsNoSignalThatReleaseDiscards`).
- **Tried:** a timeout that ends no leg. The bill after a cut of 70 s was then exact, but the call of a crashed trunk had no hangup after 300 s, despite a `max_duration_ms` of 30,000, and `keepsAnswerAndEstimatesLostLegsThroughLongCutWithoutResends` failed. It was not kept.
- **Open:** until the trunk returns, both cases give the switch the same input, so it must either never end a dead trunk's legs, or bill before it has the signals. A later correction would be a second bill after `call.ended`. `trunk_timeout` chooses the limit, up to 7 days.
- **Expected failure:** `BillingScenariosTest.billsPhoneTimeAfterCutThatOutlastsTrunkTimeout`.

Release 0.4.0 fixes what remained: see [signal-order](../decisions/signal-order.md).
