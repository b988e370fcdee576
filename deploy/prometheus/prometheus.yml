# Scrapes the cluster that "./callswitch up" starts by default.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: callswitch
    static_configs:
      - targets: ["127.0.0.1:7401", "127.0.0.1:7403", "127.0.0.1:7405", "127.0.0.1:7407", "127.0.0.1:7409", "127.0.0.1:7411"]
