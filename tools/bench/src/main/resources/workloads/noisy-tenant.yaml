# One tenant offers ten times the cluster's capacity in new calls for 40 s, while the tenant default runs its peak.
extends: overload
tenants:
  noisy: {}
flows:
  short_call: {tenant: noisy}
faults:
  - {type: surge, target: short_call, factor: 10, after_seconds: 2, seconds: 40}
limits:
  - {figure: other_tenant_refusal_count, max: 0}
  - {figure: p99_ms, max: 200}
  - {figure: election_count, max: 0}
