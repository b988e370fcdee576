# The peak in three regions of a continent.
extends: shift-change
sites:
  - {name: east, traffic_share: 0.5}
  - {name: central, traffic_share: 0.3}
  - {name: west, traffic_share: 0.2}
site_links:
  - {sites: [east, central], round_trip_ms: 30}
  - {sites: [central, west], round_trip_ms: 45}
  - {sites: [east, west], round_trip_ms: 70}
random_request_id_fraction: 0.1
flows:
  attended_transfer: {other_site_fraction: 0.5}
limits:
  - {figure: p50_ms, max: 80}
  - {figure: p99_ms, max: 160}
  - {figure: transfer_p99_ms, max: 200}
  - {figure: cross_site_bytes_per_event, max: 1800}
  - {figure: election_count, max: 0}
