# Alert rules for a Prometheus job named "sonmar" that scrapes /metrics on every node.
# docs/monitoring.md says what to do about each alert.
groups:
  - name: sonmar
    rules:
      - alert: SonmarNodeDown
        expr: up{job="sonmar"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: SonmarNodeNotReady
        expr: sonmar_node_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is running but is not ready."}
      - alert: SonmarShardWithoutLeader
        expr: (sum(sonmar_log_led_shards) or vector(0)) + (max(sonmar_log_commit_leader) or vector(0)) < max(sonmar_shards) + 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Only {{ $value }} shards have a leader, so queries and writes wait or fail."}
      - alert: SonmarTieringLagging
        expr: max by (table) (sonmar_tiering_lag_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The archive of {{ $labels.table }} is {{ $value | humanizeDuration }} behind the log."}
      - alert: SonmarTieringAbsent
        expr: (count(max by (table) (sonmar_tiering_lag_seconds)) or vector(0)) < max(sonmar_tables)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Only {{ $value }} tables have a tiering task, so the log is not trimmed."}
      - alert: SonmarDiskNearlyFull
        expr: disk_free_bytes{job="sonmar"} / disk_total_bytes{job="sonmar"} < 0.15
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."}
      - alert: SonmarIdempotencyKeysNearlyFull
        expr: sonmar_log_idempotency_usage > 0.7
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Idempotency keys on {{ $labels.instance }} use {{ $value | humanizePercentage }} of their heap or disk space."}
      - alert: SonmarWorkerSpilling
        expr: sonmar_worker_spilled_bytes > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps {{ $value | humanize1024 }}B of its tail on disk."}
      - alert: SonmarQueriesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(sonmar_query_duration_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The 99th percentile of query time is {{ $value | humanizeDuration }}."}
      - alert: SonmarStatementsFailing
        expr: sum by (sqlstate) (rate(sonmar_statement_errors_total{sqlstate=~"40003|53...|58...|XX..."}[5m])) > 0.1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanize }} statements a second fail with SQLSTATE {{ $labels.sqlstate }}."}
      - alert: SonmarAuditTableFailing
        expr: sonmar_audit_failing > 0 or increase(sonmar_audit_dropped_events_total[1h]) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The audit table lacks events of {{ $labels.instance }}."}
      - alert: SonmarKafkaTaskFailing
        expr: sonmar_kafka_failing_tasks > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} Kafka tasks on {{ $labels.instance }} make no progress."}
      - alert: SonmarKafkaLagging
        expr: sum(sonmar_kafka_lag) > 10000000
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Kafka sources are {{ $value | humanize }} records behind."}
      - alert: SonmarKafkaRecordsRejected
        expr: sum(sonmar_kafka_rejected_records) > sum(sonmar_kafka_rejected_records offset 15m)
        labels: {severity: warning}
        annotations: {summary: "Kafka sources have rejected records in the last 15 minutes."}
