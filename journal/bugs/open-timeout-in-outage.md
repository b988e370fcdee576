# The TypeScript SDK's open timeout grows during an outage

- **Found by:** an independent test of the SDKs (a model), by reading.
- **Symptom:** A consumer that started with a stored offset during an outage could wait up to 1,280 s for one dead connection.
- **Cause:** Every timeout was taken for a long scan, and doubled the next one.
- **Fix:** Beyond 20 s, the timeout doubles only if that gateway answers a health check.
- **Test:** "stops extending the timeout of a stored offset's validation while the gateway answers nothing" in `partition-ownership.test.ts`.
