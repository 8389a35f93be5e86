# docs/monitoring.md says what to do on each of these.
groups:
  - name: loom
    rules:
      - alert: LoomNodeDown
        expr: up{job="loom"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: LoomNodeNotServing
        expr: loom_serving == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} runs but does not serve."
      - alert: LoomRedundancyLow
        expr: min(loom_cluster_tolerates and loom_serving == 1) < max(loom_cluster_should_tolerate)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The cluster can lose fewer machines than it was founded for."
      - alert: LoomShardsUnavailable
        expr: quantile(0.5, loom_cluster_unavailable_shards) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Some contexts are not served, since their shards have no leader or no quorum."
      - alert: LoomShardsFull
        expr: max(loom_cluster_full_shards) > 0
        for: 0m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards refuse events that add data, since their disks are full."
      - alert: LoomCallsRefused
        expr: sum(rate(loom_replies_total{outcome="retryable"}[1m])) / sum(rate(loom_replies_total[1m])) > 0.01
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of calls get no outcome."
      - alert: LoomSlowCalls
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(loom_call_duration_seconds_bucket[2m]))) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 at {{ $labels.instance }} is over 50 ms."
      - alert: LoomSlowHandler
        expr: >-
          sum by (kind, event) (rate(loom_event_seconds_total[5m])) / sum by (kind, event) (rate(loom_event_runs_total[5m])) > 0.01
          and sum by (kind, event) (rate(loom_event_seconds_total[5m])) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A run of {{ $labels.event }} at {{ $labels.kind }} holds up its core for {{ $value | humanizeDuration }}."
      - alert: LoomOverloaded
        expr: rate(loom_overloaded_total[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps answering overloaded."
      - alert: LoomNeedsMachines
        expr: max(loom_cluster_cores_wanted - loom_cluster_cores) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The load calls for more cores than the cluster has."
      - alert: LoomElectionStorm
        expr: increase(loom_elections_total[10m]) / loom_lanes > 10
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps winning elections."
      - alert: LoomDiskFailing
        expr: increase(loom_disk_failures_total[1m]) > 0
        for: 0m
        labels: { severity: critical }
        annotations:
          summary: "Writes fail at {{ $labels.instance }}."
      - alert: LoomDiskFilling
        expr: loom_disk_free_bytes / loom_disk_size_bytes < 0.2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 80% full."
      - alert: LoomDiskBudgetFilling
        expr: loom_disk_budget_left_bytes / loom_disk_budget_bytes < 0.2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has used over 80% of the room that it may take on its disk."
      - alert: LoomDiskSlow
        expr: rate(loom_log_flush_seconds_total[2m]) / rate(loom_log_flushes_total[2m]) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A flush at {{ $labels.instance }} takes over 10 ms."
      - alert: LoomHandlerFailing
        expr: increase(loom_handler_failures_total[5m]) > 0 or increase(loom_handler_panics_total[5m]) > 0 or loom_hung_calls > 0
        for: 0m
        labels: { severity: warning }
        annotations:
          summary: "A handler failed, panicked or never returned at {{ $labels.instance }}."
      - alert: LoomContextFilling
        expr: max by (context, limit) (loom_context_limit_ratio) > 0.75
        for: 0m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.context }} has used {{ $value | humanizePercentage }} of {{ $labels.limit }}."
      - alert: LoomDeadLetters
        expr: sum(loom_dead_letters) > 0
        for: 0m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} rejected follow-ups wait to be retried or discarded."
      - alert: LoomTasksParked
        expr: sum(loom_parked_tasks) > 0
        for: 0m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} calls to the outside wait to be retried or discarded."
      - alert: LoomTimersRejected
        expr: increase(loom_timers_rejected_total[5m]) > 0
        for: 0m
        labels: { severity: warning }
        annotations:
          summary: "A timer's event was rejected at {{ $labels.instance }}."
      - alert: LoomWorkPostponed
        expr: loom_postponed > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Timers, follow-ups or tasks at {{ $labels.instance }} wait for a build that can run them."
      - alert: LoomSocketsRunningOut
        expr: loom_websockets / loom_connection_limit > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its open-file limit."
      - alert: LoomLogDropped
        expr: increase(loom_output_lines_dropped_total[5m]) > 0
        for: 0m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops lines of its log, since nothing reads them in time."
      - alert: LoomCertificateExpiring
        expr: loom_certificates_overdue > 0
        for: 0m
        labels: { severity: critical }
        annotations:
          summary: "A certificate of {{ $labels.instance }} has expired, or should have been renewed by now."
      - alert: LoomKeysStale
        expr: loom_key_faults > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} can't use a file or a URL of keys, and keeps older ones."
      - alert: LoomTokensRefused
        expr: rate(loom_tokens_refused_total[2m]) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing tokens for their key, issuer, audience or role."
