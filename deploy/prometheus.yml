# Scrapes all replicas. See docs/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: causal
    scheme: https
    basic_auth:
      username: prometheus
      password_file: causal-token
    static_configs:
      - targets: [london.git.example:7400, montreal.git.example:7400, seattle.git.example:7400]
