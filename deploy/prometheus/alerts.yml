# docs/operating.md says what each alert means and what to do. One Prometheus job is one cluster,
# and its name begins with "gridlog".
groups:
  - name: gridlog
    rules:
      - alert: GridlogNoLeader
        expr: count by (job) (gridlog_role) unless on (job) gridlog_leader_leading == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node leads, so no write succeeds."

      - alert: GridlogShardDown
        expr: >-
          count by (job, shard) (last_over_time(gridlog_role{role="replica"}[1h]))
          unless count by (job, shard) (gridlog_role{role="replica"} and on (job, node) gridlog_replica_serving == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No replica of shard {{ $labels.shard }} is serving."

      - alert: GridlogReplicaDiverged
        expr: gridlog_replica_diverged == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} disagrees with the other replicas, and has stopped answering."

      - alert: GridlogLogBeganAgain
        expr: gridlog_replica_of_another_log == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} holds the state of another log than the cluster's. Keep its folder."

      - alert: GridlogRequestsRefused
        expr: >-
          sum by (job) (rate(gridlog_requests_refused_total[5m]))
          > 0.01 * sum by (job) (rate(gridlog_writes_admitted_total[5m]) + rate(gridlog_reads_admitted_total[5m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of requests are refused."

      - alert: GridlogAcceptorDiskFull
        expr: increase(gridlog_votes_refused_for_space_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has no room for votes."

      - alert: GridlogNodeDown
        expr: up{job=~"gridlog.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not answering."

      - alert: GridlogNodeNotReady
        expr: gridlog_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is waiting for something. Its /readyz says what."

      - alert: GridlogShardOnOneReplica
        expr: count by (job, shard) (gridlog_role{role="replica"} and on (job, node) gridlog_replica_serving == 1) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Only one replica of shard {{ $labels.shard }} is serving."

      - alert: GridlogFrequentElections
        expr: sum by (job) (increase(gridlog_elections_won_total[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "There have been more than five elections in ten minutes."

      - alert: GridlogSlowWrites
        expr: histogram_quantile(0.99, sum by (job, node, le) (rate(gridlog_log_batch_seconds_bucket[5m]))) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} waits over 20 ms for one batch in a hundred to be logged."

      - alert: GridlogSlowReads
        expr: histogram_quantile(0.99, sum by (job, node, le) (rate(gridlog_read_round_seconds_bucket[5m]))) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} waits over 20 ms for one read quorum in a hundred."

      - alert: GridlogSlowDisk
        expr: histogram_quantile(0.99, sum by (job, node, le) (rate(gridlog_vote_sync_seconds_bucket[5m]))) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} takes over 20 ms for one sync in a hundred."

      - alert: GridlogNodeBusy
        expr: avg_over_time(gridlog_busy_ratio[5m]) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A thread of {{ $labels.node }} is nearly saturated."

      - alert: GridlogReplicaLagging
        expr: gridlog_replica_backlog_seconds > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is not keeping up with the log."

      - alert: GridlogCheckpointStuck
        expr: changes(gridlog_replica_durable_slot[5m]) == 0 and delta(gridlog_replica_applied_slot[5m]) > 100
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} applies slots, but saves none."

      - alert: GridlogLogNotTrimmed
        expr: changes(gridlog_acceptor_trimmed_slot[10m]) == 0 and delta(gridlog_acceptor_votes[10m]) > 1000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The votes on {{ $labels.node }} pile up, and will fill its disk."

      - alert: GridlogShardNearlyFull
        expr: gridlog_replica_state_bytes > 0.85 * gridlog_replica_state_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} holds over 85% of its memory limit."

      - alert: GridlogCertificateExpiring
        expr: gridlog_certificate_expiry_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} runs out within a week."
