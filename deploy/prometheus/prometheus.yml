# Scrapes one cluster. docs/operating.md shows how to write targets.json.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: gridlog
    file_sd_configs:
      - files: [targets.json]
