# For `promtool test rules`: a feeder is dark for five days, and its meters leave the census after three. Most meters of another are switched away.
rule_files: [../grid-alerts.yaml]
evaluation_interval: 4m
tests:
  - interval: 4m
    input_series:
      - {series: 'up{job="grid"}', values: 1x1900}
      - {series: 'up{job="grid-census"}', values: 1x1900}
      - {series: 'feeder_heard_meters{feeder="dark"}', values: 10 stale _x1800 10x90}
      - {series: 'feeder_meters{feeder="dark"}', values: 10x1080 stale _x720 10x90}
      - {series: 'feeder_heard_meters{feeder="switched"}', values: 10x10 2x1880}
      - {series: 'feeder_meters{feeder="switched"}', values: 10x13 2x1880}
    promql_expr_test:
      - {eval_time: 119h, expr: 'count by (feeder) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{feeder="dark"}', value: 1}]}
      - {eval_time: 121h, expr: ALERTS, exp_samples: []}
