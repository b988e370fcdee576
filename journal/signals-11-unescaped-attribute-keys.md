# Attributes exceed their limit

- **Found by** an independent test (a model).
- **Cause:** `Attributes.requireWithinLimit` counts keys without their escapes.
- **Open:** no fix was attempted.
- **Expected failure:** `ShardKnownIssuesTest`.
