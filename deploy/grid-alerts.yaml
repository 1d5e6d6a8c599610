# Prometheus alert rules for the grid, on the figures that prometheus-grid.yaml scrapes. Set the thresholds for your network.
groups:
  - name: grid
    rules:
      - alert: TransformerOverloaded
        expr: transformer_load > 200
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The meters of transformer {{ $labels.transformer }} draw {{ $value | humanize }} kW"
      - alert: FeederVoltageLow
        # 207 V is 10% under the nominal 230, which is the limit of EN 50160.
        expr: feeder_low_meters{feeder!=""} / feeder_heard_meters > 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the meters on feeder {{ $labels.feeder }} are under 207 V"
      - alert: FeederOutage
        # A feeder that is wholly dark has no count of meters that are heard. Neither has any while the scrape fails.
        expr: >
          (sum by (feeder) (feeder_heard_meters) or sum by (feeder) (0 * feeder_meters)) / sum by (feeder) (feeder_meters{feeder!=""}) < 0.5
          and on () up{job="grid"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the meters on feeder {{ $labels.feeder }} are reporting"
      - alert: GridFiguresInDoubt
        expr: up{job=~"grid|grid-census"} == 0 or wattshed_federate_warnings > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The grid's alerts cannot be trusted, since the scrape fails or has warnings. Ask /api/v1/query for them"
