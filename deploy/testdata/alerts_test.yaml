# For `promtool test rules`: a healthy cluster is quiet, and each fault raises its own alert.
rule_files: [../alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'wattshed_problem{kind="no_router"}', values: 0x39 2x40}
      - {series: 'wattshed_problem{kind="node_down"}', values: 0x36 1x2 1x40}
      - {series: wattshed_points_accepted_total, values: 0+100x39 3900x40}
      - {series: 'wattshed_http_requests_total{route="POST /api/v2/write", code="401"}', values: 2x39 3+1x40}
      - {series: 'wattshed_http_requests_total{route="GET /v1/readings", code="503"}', values: 2x39 3+1x40}
      - {series: 'wattshed_http_requests_total{route="GET /ready", code="503"}', values: 0+1x80}
      - {series: wattshed_lead_seconds, values: 4x80}
      - {series: wattshed_hot_retention_seconds, values: 604800x80}
      - {series: wattshed_cold_bucket_seconds, values: 300x80}
      - {series: wattshed_disk_size_bytes, values: 1000x80}
      - {series: wattshed_horizon_remaining_seconds, values: 3.5x39 0.5x40}
      - {series: wattshed_clock_ahead_seconds, values: 0.5x39 30x40}
      - {series: wattshed_time_lag_seconds, values: 400x39 86400x40}
      - {series: wattshed_groups_without_majority, values: 0x39 1x40}
      # A restart takes a replica away for a minute or two, and that alone raises nothing.
      - {series: wattshed_groups_missing_replicas, values: 0x36 2x2 2x40}
      - {series: 'wattshed_points_refused_total{reason="too_old"}', values: 7x39 8+1x40}
      - {series: 'wattshed_points_refused_total{reason="invalid"}', values: 0+5x80}
      - {series: 'wattshed_http_requests_total{route="POST /write", code="503"}', values: 2x39 3+1x40}
      - {series: wattshed_meter_limit_bytes, values: 1000x80}
      - {series: wattshed_meter_bytes, values: 800x39 950x40}
      - {series: wattshed_disk_free_bytes, values: 500x39 50x40}
      - {series: wattshed_tiering_lag_seconds, values: 40000x39 400000x40}
      - {series: wattshed_cold_damaged_segments, values: 0x39 1x40}
      - {series: wattshed_cold_wrong_bucket_groups, values: 0x80}
      - {series: wattshed_cold_rivalled_groups, values: 0x39 1x40}
      - {series: wattshed_cold_versions_kept_groups, values: 0x80}
      - {series: 'up{job="wattshed"}', values: 1x39 0x40}
      - {series: 'wattshed_ready{job="wattshed"}', values: 1x39 0x40}
      - {series: wattshed_certificate_remaining_seconds, values: 9000000x39 2000000x40}
    promql_expr_test:
      - {eval_time: 39m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - {eval_time: 75m, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: [{labels: "{}", value: 23}]}
  # The cold store outlives every node.
  - interval: 1m
    input_series:
      - {series: 'up{job="wattshed", instance="cold"}', values: 1x20}
      - {series: 'up{job="wattshed", instance="db1"}', values: 1x9 0x10}
      - {series: 'wattshed_ready{job="wattshed", instance="db1"}', values: 1x9 stale}
    promql_expr_test:
      - {eval_time: 9m, expr: 'ALERTS', exp_samples: []}
      - {eval_time: 12m, expr: 'count by (alertname) (ALERTS{alertstate="firing", severity="page"})', exp_samples: [{labels: '{alertname="WattshedAllDown"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'wattshed_http_requests_total{route="POST /api/v3/write_lp", code="503"}', values: 0+1x20}
    promql_expr_test:
      - {eval_time: 10m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="WattshedWritesRefused"}', value: 1}]}
  # A heatwave ends and a router restarts, which is no fault. Then the collectors fall silent.
  - interval: 1m
    input_series:
      - {series: 'wattshed_points_accepted_total{instance="in1"}', values: 0+1500x600 900000+1000x60 0+1000x60 60000x600}
    promql_expr_test:
      - {eval_time: 12h, expr: 'ALERTS', exp_samples: []}
      - {eval_time: 12h25m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="WattshedIngestStopped"}', value: 1}]}
      - {eval_time: 22h, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="WattshedIngestStopped"}', value: 1}]}
  # One line in a thousand is always refused. Then new firmware makes it one in a hundred.
  - interval: 1m
    input_series:
      - {series: wattshed_points_accepted_total, values: 0+1000x660}
      - {series: 'wattshed_points_refused_total{reason="invalid"}', values: 0+1x600 610+10x60}
    promql_expr_test:
      - {eval_time: 10h, expr: 'ALERTS', exp_samples: []}
      - {eval_time: 10h15m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="WattshedRefusalsRising"}', value: 1}]}
