# Example scrape configuration. Replace the targets, and put the cluster's ca.pem and a
# monitoring token beside this file. See docs/operations/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # A monitor exports the metrics of every node.
  - job_name: sharevault-monitor
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: monitoring-token
    static_configs:
      - targets: ["monitor.example.com:8202"]

  - job_name: sharevault-gateway
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: monitoring-token
    static_configs:
      - targets: ["gateway.example.com:8200"]
