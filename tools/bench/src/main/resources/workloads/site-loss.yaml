# Each of the three regions fails in each way, at the peak.
extends: three-sites
faults:
  - {type: kill_site, target: each_site, after_seconds: 5, seconds: 7}
  - {type: cut_site, target: each_site, after_seconds: 5, seconds: 7}
  - {type: cut_site, target: each_site, direction: outbound, after_seconds: 5, seconds: 7}
  - {type: flap_site, target: each_site, interval_seconds: 2, after_seconds: 5, seconds: 10}
  - {type: drain_site, target: each_site, after_seconds: 5, seconds: 5}
limits:
  - {figure: site_loss_stall_ms, max: 2000}
  - {figure: sustained_p99_ms, max: 300}
  - {figure: site_drain_stall_ms, max: 1000}
  - {figure: site_return_stall_ms, max: 1000}
