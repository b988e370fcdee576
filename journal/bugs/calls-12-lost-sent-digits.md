# Digits beyond the last 256 never reached an unreachable trunk

- **Found by** an independent test of call control (a model).
- **Symptom:** a phone heard 256 of 300 confirmed digits.
- **Cause:** a leg keeps 256 sent digits, whether or not its trunk has them.
- **Fix:** a `send_dtmf` that would displace digits waits for a report that the trunk has those, and is refused without one. A trunk of 0.2.0 reports no count, and is trusted once it reports at all.
- **Cost:** up to one round trip for each command after a leg's first 256 digits.
- **Test:** `ShardKnownIssuesTest.deliversAllConfirmedDigits`, `BillingScenariosTest.deliversMoreSentDigitsThanLegRetains`.
