# For `promtool test rules`: alerts fire although one scrape in eight fails, and end with their cause.
rule_files: [../grid-alerts.yaml, ../alerts.yaml]
evaluation_interval: 10s
tests:
  - interval: 30s
    input_series:
      - {series: 'up{job="grid"}', values: 1x6 0 1x6 0 1x6 0 1}
      - {series: 'up{job="grid-census"}', values: 1x4 0x3 1x20}
      - {series: 'transformer_load{transformer="T"}', values: 400x6 stale 400x6 stale 400x2 stale}
      - {series: 'feeder_heard_meters{feeder="low"}', values: 10x6 stale 10x6 stale 10x6 stale 10}
      - {series: 'feeder_low_meters{feeder="low"}', values: 5x6 stale 5x6 stale 5x2 stale}
      - {series: 'feeder_heard_meters{feeder="dark"}', values: _x18 _ 10x3 stale 10}
      - {series: 'feeder_meters{feeder="low"}', values: 10x4 stale _x3 10x20}
      - {series: 'feeder_meters{feeder="dark"}', values: 10x4 stale _x3 10x20}
    promql_expr_test:
      - {eval_time: 3m40s, expr: 'count(ALERTS{alertname="FeederOutage", alertstate="firing"})', exp_samples: [{labels: "{}", value: 1}]}
      - {eval_time: 7m40s, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: [{labels: "{}", value: 3}]}
      - {eval_time: 11m40s, expr: 'ALERTS{alertname!="GridFiguresInDoubt"}', exp_samples: []}
  # A census alone shows no outage.
  - interval: 30s
    input_series:
      - {series: 'up{job="grid"}', values: 0x20}
      - {series: 'feeder_meters{feeder="F"}', values: 10x20}
    promql_expr_test:
      - {eval_time: 9m, expr: 'count by (alertname) (ALERTS)', exp_samples: [{labels: '{alertname="GridFiguresInDoubt"}', value: 1}]}
  - interval: 10s
    input_series:
      - {series: wattshed_groups_missing_replicas, values: 1x6 stale 1x6 stale 1x6 stale 1x6 stale 1x6 stale 0x6}
    promql_expr_test:
      - {eval_time: 6m30s, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: [{labels: "{}", value: 1}]}
      - {eval_time: 7m, expr: ALERTS, exp_samples: []}
