# Has Prometheus take figures of the grid from the routers, and evaluates the alert rules on them. The meters need the labels
# transformer and feeder, and the fields load and voltage. docs/prometheus.md describes /federate.
rule_files: [grid-alerts.yaml]
scrape_configs:
  - job_name: grid
    scrape_interval: 30s
    scrape_timeout: 30s
    metrics_path: /federate
    honor_labels: true
    params:
      # A meter counts for this long after its last reading. Make it a few of the meters' intervals.
      lookback_delta: [2m]
      match[]:
        - transformer_load = sum by (transformer) (load{transformer!=""}) > 150
        - feeder_heard_meters = count by (feeder) (voltage)
        - feeder_low_meters = count by (feeder) (voltage < 207)
    scheme: https
    tls_config: {ca_file: /etc/prometheus/wattshed/ca.crt}
    authorization: {credentials_file: /etc/prometheus/wattshed/read.token}
    static_configs:
      # Any router gives the whole answer, so name one address in front of them all.
      - targets: [wattshed.example.net:8086]
  - job_name: grid-census
    scrape_interval: 2m
    scrape_timeout: 2m
    metrics_path: /federate
    honor_labels: true
    params:
      # A meter that is switched to another feeder leaves the count of its old one with its next reading.
      # Keep this within the hot retention, and an hour or two above the offset in grid-alerts.yaml.
      lookback_delta: [3d]
      match[]:
        - feeder_meters = count by (feeder) (voltage)
    scheme: https
    tls_config: {ca_file: /etc/prometheus/wattshed/ca.crt}
    authorization: {credentials_file: /etc/prometheus/wattshed/read.token}
    static_configs:
      - targets: [wattshed.example.net:8086]
