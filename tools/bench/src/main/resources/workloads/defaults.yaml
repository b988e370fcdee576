# The values of the keys that a workload omits.
live_calls: 1000
agents: 100
queues: 10
companies: 0
company_tenants: false
tenants: {}
fill_seconds: 15
warm_up_seconds: 20
command_transport: websocket
owner_routing: true
distributions: {queue_exponent: 1.0, entry_node_exponent: 1.0, duration_sigma: 0.8, activity_sigma: 1.0}
payload: {mean_bytes: 150, sigma: 1.0, max_bytes: 8192, content: text}
retries: {timeout_ms: 120000, failover_timeout_ms: 400, duplicate_fraction: 0.01, call_attempts: 0}
random_request_id_fraction: 1
sites: []
site_links: []
activities: {}
faults: []
repeat_faults: false
server_cores: 0
limits: []
node_settings: {}
