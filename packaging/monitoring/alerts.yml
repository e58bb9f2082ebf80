# Prometheus alert rules. They expect one cluster's nodes in a scrape job named "quorate".
groups:
  - name: quorate
    rules:
      - alert: QuorateNoWriterReady
        expr: absent(quorate_ready == 1 and quorate_epoch)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No writer accepts commits. `quorate cluster status` gives the reason.

      - alert: QuorateRestartWaits
        expr: max(quorate_restart_awaited_nodes) > 0 and on () absent(quorate_ready == 1 and quorate_epoch)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: >-
            A restart waits for storage nodes, without a timeout. `quorate cluster status` names them,
            and the command that ends the wait.

      - alert: QuorateReplicasQuarantined
        expr: quorate_quarantined_snapshots > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps what may be the last copy of replicas. Do not empty its disk."

      - alert: QuorateNodeNotReady
        expr: up{job="quorate"} == 0 or quorate_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or recovering."

      - alert: QuorateDiskStalled
        expr: quorate_disk_stalled == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Disk writes of {{ $labels.instance }} hang or fail."

      - alert: QuorateDiskAlmostFull
        expr: quorate_disk_free_bytes / quorate_disk_capacity_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."

      - alert: QuoratePagesDamaged
        expr: quorate_damaged_page_ranges > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has damaged pages that it has not repaired."

      - alert: QuorateReplicasDiffer
        expr: increase(quorate_page_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A page of {{ $labels.instance }} differs from a peer's. Run `quorate cluster verify`."

      - alert: QuorateWriterLosesEpochs
        expr: changes(quorate_epoch[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting, stalling or losing its storage links."

      - alert: QuorateCommitsSlow
        expr: histogram_quantile(0.99, rate(quorate_commit_microseconds_bucket[5m])) > 100000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit latency of {{ $labels.instance }} exceeds 100 ms."

      - alert: QuorateConflictsFrequent
        expr: >
          sum(rate(quorate_errors_total{sqlstate="40001"}[5m]))
          > 1 + 0.05 * sum(rate(quorate_commit_microseconds_count[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of the writing transactions get 40001. Query quorate_hot_pages.

      - alert: QuorateCertificateExpires
        expr: quorate_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
