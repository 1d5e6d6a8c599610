# Scrapes every Wattshed process, and evaluates the alert rules.
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: wattshed
    scrape_interval: 10s
    scheme: https
    tls_config: {ca_file: /etc/prometheus/wattshed/ca.crt}
    authorization: {credentials_file: /etc/prometheus/wattshed/monitor.token}
    static_configs:
      - targets: [db1.example.net:8086, db2.example.net:8086, db3.example.net:8086, in1.example.net:8086, in2.example.net:8086, cold.example.net:9086]
