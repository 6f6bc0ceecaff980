# Scrapes one cluster. docs/health.md shows how to write the two lists of targets.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: gridlog
    file_sd_configs:
      - files: [targets.json]
  - job_name: gridlog-health
    metrics_path: /cluster/metrics
    file_sd_configs:
      - files: [health-targets.json]
  - job_name: gridlog-gateways
    file_sd_configs:
      - files: [gateway-targets.json]
