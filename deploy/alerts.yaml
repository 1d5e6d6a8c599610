# Prometheus alert rules for whatever endangers one of Wattshed's promises. docs/operating.md says
# what to do about each. A scrape that fails ends its series, so a rule with a long wait takes the last value within 30s.
groups:
  - name: wattshed
    rules:
      - alert: WattshedFailing
        expr: max by (job, kind) (wattshed_problem) == 2
        labels: {severity: page}
        annotations:
          summary: "Some data cannot be written or read: {{ $labels.kind }}"
      - alert: WattshedDegraded
        expr: max by (job, kind) (last_over_time(wattshed_problem[30s])) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The cluster has less redundancy, or work that is stuck: {{ $labels.kind }}"
      - alert: WattshedAllDown
        # Only nodes have wattshed_ready, so a cold store that answers does not count.
        expr: count by (job) (up{job="wattshed"}) unless on (job) (wattshed_ready and up == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node of the cluster answers
      - alert: WattshedMostPointsRejected
        expr: >-
          sum by (job) (rate(wattshed_points_refused_total{reason=~"future|invalid|conflict"}[2m]))
          > sum by (job) (rate(wattshed_points_accepted_total[2m]))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: More lines are refused for good than are stored
      - alert: WattshedRefusalsRising
        # A fleet may always have some faulty meters, so the share of the last day is the measure.
        expr: >-
          sum by (job) (rate(wattshed_points_refused_total{reason=~"future|invalid|conflict|too_old|forbidden"}[10m]))
          / sum by (job) (rate(wattshed_points_accepted_total[10m]))
          > 0.001 + 2 * sum by (job) (rate(wattshed_points_refused_total{reason=~"future|invalid|conflict|too_old|forbidden"}[1d]))
          / sum by (job) (rate(wattshed_points_accepted_total[1d]))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The share of lines that are refused for good has more than doubled
      - alert: WattshedIngestStopped
        expr: sum by (job) (rate(wattshed_points_accepted_total[5m])) < sum by (job) (rate(wattshed_points_accepted_total[1d])) / 4
        for: 15m
        labels: {severity: page}
        annotations:
          summary: The cluster stores under a quarter of the points that it usually does
      - alert: WattshedWritersUnauthorized
        expr: sum by (job) (rate(wattshed_http_requests_total{route=~"POST .*/write.*", code=~"401|403"}[1m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Collectors keep sending a token that the cluster does not take
      - alert: WattshedReadsFailing
        expr: sum by (job) (rate(wattshed_http_requests_total{route!~".*(/write.*|/admit|/ready|/health)", code=~"5.."}[1m])) > 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Queries keep failing
      - alert: WattshedHorizonRunningOut
        expr: wattshed_horizon_remaining_seconds < wattshed_lead_seconds / 4
        for: 20s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is about to refuse current points, or already does"
      - alert: WattshedControlSilent
        expr: wattshed_clock_ahead_seconds > 10
        for: 20s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} hears no cluster time, or its own clock is ahead"
      - alert: WattshedTimeLags
        # A shorter lag does no harm.
        expr: max by (job) (last_over_time(wattshed_time_lag_seconds[30s])) > 900
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Data ages late since a stop of all nodes or a jump of the clocks, until an operator acts
      - alert: WattshedGroupWithoutMajority
        expr: max by (job) (wattshed_groups_without_majority) > 0
        labels: {severity: page}
        annotations:
          summary: Some partitions can be neither written nor read
      - alert: WattshedReplicasMissing
        expr: max by (job) (last_over_time(wattshed_groups_missing_replicas[30s])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Some partitions have fewer copies than they should
      - alert: WattshedPointsTooOld
        expr: sum by (job) (increase(wattshed_points_refused_total{reason="too_old"}[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: Points are being refused for good because of their age
      - alert: WattshedTooManyMeters
        expr: wattshed_meter_bytes > 0.9 * wattshed_meter_limit_bytes
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is about to refuse new meters, or already does"
      - alert: WattshedWritesRefused
        expr: sum by (job) (rate(wattshed_http_requests_total{route=~"POST .*/write.*", code="503"}[1m])) > 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Collectors keep being told to retry, and their points age meanwhile
      - alert: WattshedDiskNearlyFull
        expr: wattshed_disk_free_bytes / wattshed_disk_size_bytes < 0.1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has under a tenth of its disk left"
      - alert: WattshedTieringBehind
        expr: >-
          last_over_time(wattshed_tiering_lag_seconds[30s])
          > last_over_time(wattshed_hot_retention_seconds[30s]) / 2 + 3 * last_over_time(wattshed_cold_bucket_seconds[30s])
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not moving old data to the cold store"
      - alert: WattshedColdDataDamaged
        expr: sum by (job) (wattshed_cold_damaged_segments) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} cold segments are missing or corrupt, and the bucket has their only copy"
      - alert: WattshedBucketTrouble
        expr: >-
          sum by (job) (last_over_time(wattshed_cold_wrong_bucket_groups[30s]) + last_over_time(wattshed_cold_rivalled_groups[30s])
          + last_over_time(wattshed_cold_versions_kept_groups[30s])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The bucket is not the cluster's, is shared with a copy of it, or keeps expired data; `wattshed status` says which"
      - alert: WattshedProcessDown
        expr: up{job="wattshed"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: WattshedNodeNotReady
        expr: last_over_time(wattshed_ready[30s]) == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up"
      - alert: WattshedCertificateExpiring
        expr: wattshed_certificate_remaining_seconds < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
