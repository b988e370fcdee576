# A distant stored offset never connected

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** Every attempt timed out during the scan to the cursor.
- **Cause:** The timeout was fixed, and the gateway scanned twice.
- **Fix:** The timeout doubles until the offset is validated. The gateway scans once, and stops when the stream closes.
- **Test:** `partition-ownership.test.ts`.
