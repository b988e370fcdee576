# A shared trunk's signals exceed a tenant's event bytes (open)

- **Found by:** an independent test (a model), which measured 4 times the limit.
- **Cause:** These signals count, so the tenant's new calls are refused and its commands wait, but they never wait themselves.
- **Open:** A trunk instance has one window for each node, and reports one time through which all of its signals are saved. One tenant's waiting signals would fill that window and hold back that time, which delays the other tenants' hangups and timers.
  The fix needs both for each tenant, in the trunk protocol. Dropping the signals would lose transcripts.
- **Test:** The expected failure `TenantLimitTest.keepsMaxEventBytesWhenSharedTrunkCausesMostEvents`
