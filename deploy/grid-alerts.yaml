# Prometheus alert rules for the grid, on the figures that prometheus-grid.yaml scrapes. Set the thresholds for your network.
groups:
  - name: grid
    rules:
      # A scrape that fails ends all its series, which would start each alert's wait anew. These stand until a scrape succeeds.
      - record: held:transformer_load
        expr: transformer_load or held:transformer_load and on () up{job="grid"} == 0
      - record: held:feeder_heard_meters
        expr: feeder_heard_meters or held:feeder_heard_meters and on () up{job="grid"} == 0
      - record: held:feeder_low_meters
        expr: feeder_low_meters or held:feeder_low_meters and on () up{job="grid"} == 0
      - record: held:scraped
        expr: up{job="grid"} == 1 or held:scraped
      # Dark meters leave the census after 3 days. So once an outage is nearly that old, its feeder keeps its count until it is over.
      - record: held:feeder_meters
        expr: >
          last_over_time(held:feeder_meters[1h])
          and on (feeder) last_over_time(ALERTS{alertname="FeederOutage"}[1h])
          and on (feeder) last_over_time(ALERTS{alertname="FeederOutage"}[1h] offset 70h)
          or sum by (feeder) (feeder_meters{feeder!=""})
          or held:feeder_meters and on () up{job="grid-census"} == 0
      - alert: TransformerOverloaded
        expr: held:transformer_load > 200
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The meters of transformer {{ $labels.transformer }} draw {{ $value | humanize }} kW"
      - alert: FeederVoltageLow
        # 207 V is 10% under the nominal 230, which is the limit of EN 50160.
        expr: held:feeder_low_meters{feeder!=""} / held:feeder_heard_meters > 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the meters on feeder {{ $labels.feeder }} are under 207 V"
      - alert: FeederOutage
        # A feeder that is wholly dark has no count of meters that are heard. Neither has any before the first scrape.
        expr: (sum by (feeder) (held:feeder_heard_meters) or 0 * held:feeder_meters) / held:feeder_meters < 0.5 and on () held:scraped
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
