# Attributes exceeded their limit

- **Found by** an independent test of signals and trunks (a model).
- **Symptom:** attributes reached 185 KB, against a limit of 32 KiB.
- **Cause:** `Attributes.requireWithinLimit` counted keys without their escapes.
- **Fix:** it counts them as rendered.
- **Cost:** a call with over 5 KiB of attributes is decoded at each change of them.
- **Test:** `ShardKnownIssuesTest.countsEscapesInAttributeKeys`.
