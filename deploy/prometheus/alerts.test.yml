# promtool test rules alerts.test.yml
#
# Each alert is quiet at first, and later fires for the faulty series alone. A value is a minute.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: NoLeader
    interval: 1m
    input_series:
      - {series: 'gridlog_role{job="gridlog",node="leader-1"}', values: 1x30}
      - {series: 'gridlog_leader_leading{job="gridlog",node="leader-1"}', values: 1x4 stale}
      - {series: 'gridlog_role{job="gridlog",node="leader-2"}', values: 1x30}
      - {series: 'gridlog_leader_leading{job="gridlog",node="leader-2"}', values: 0x30}
    alert_rule_test:
      - {alertname: GridlogNoLeader, eval_time: 4m}
      - alertname: GridlogNoLeader
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, severity: critical}
            exp_annotations: {summary: "No node leads, so no write succeeds."}

  - name: ShardDown
    interval: 1m
    input_series:
      - {series: 'gridlog_role{job="gridlog",node="a",role="replica",shard="0"}', values: 1x30}
      - {series: 'gridlog_replica_serving{job="gridlog",node="a"}', values: 1x30}
      - {series: 'gridlog_role{job="gridlog",node="b",role="replica",shard="1"}', values: 1x4 stale}
      - {series: 'gridlog_replica_serving{job="gridlog",node="b"}', values: 1x4 stale}
    alert_rule_test:
      - {alertname: GridlogShardDown, eval_time: 4m}
      - alertname: GridlogShardDown
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, shard: "1", severity: critical}
            exp_annotations: {summary: "No replica of shard 1 is serving."}

  - name: ReplicaDiverged
    interval: 1m
    input_series:
      - {series: 'gridlog_replica_diverged{job="gridlog",node="bad"}', values: 0x4 1x25}
      - {series: 'gridlog_replica_diverged{job="gridlog",node="good"}', values: 0x30}
    alert_rule_test:
      - {alertname: GridlogReplicaDiverged, eval_time: 4m}
      - alertname: GridlogReplicaDiverged
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: bad, severity: critical}
            exp_annotations: {summary: "bad disagrees with the other replicas, and has stopped answering."}

  - name: LogBeganAgain
    interval: 1m
    input_series:
      - {series: 'gridlog_replica_of_another_log{job="gridlog",node="old"}', values: 0x4 1x25}
      - {series: 'gridlog_replica_of_another_log{job="gridlog",node="new"}', values: 0x30}
    alert_rule_test:
      - {alertname: GridlogLogBeganAgain, eval_time: 4m}
      - alertname: GridlogLogBeganAgain
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: old, severity: critical}
            exp_annotations: {summary: "old holds the state of another log than the cluster's. Keep its folder."}

  - name: RequestsRefused
    interval: 1m
    input_series:
      - {series: 'gridlog_requests_refused_total{job="gridlog"}', values: 0+1x9 100+100x20}
      - {series: 'gridlog_writes_admitted_total{job="gridlog"}', values: 0+200x30}
      - {series: 'gridlog_reads_admitted_total{job="gridlog"}', values: 0+800x30}
    alert_rule_test:
      - {alertname: GridlogRequestsRefused, eval_time: 9m}
      - alertname: GridlogRequestsRefused
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, severity: critical}
            exp_annotations: {summary: "More than 1% of requests are refused."}

  - name: AcceptorDiskFull
    interval: 1m
    input_series:
      - {series: 'gridlog_votes_refused_for_space_total{job="gridlog",node="bad"}', values: 0x4 1+9x25}
      - {series: 'gridlog_votes_refused_for_space_total{job="gridlog",node="good"}', values: 7x30}
    alert_rule_test:
      - {alertname: GridlogAcceptorDiskFull, eval_time: 4m}
      - alertname: GridlogAcceptorDiskFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: bad, severity: critical}
            exp_annotations: {summary: "bad has no room for votes."}

  - name: NodeDown
    interval: 1m
    input_series:
      - {series: 'up{job="gridlog",instance="bad"}', values: 1 0 1 1 0x26}
      - {series: 'up{job="gridlog",instance="good"}', values: 1x30}
      - {series: 'up{job="other",instance="other"}', values: 0x30}
    alert_rule_test:
      - {alertname: GridlogNodeDown, eval_time: 2m}
      - alertname: GridlogNodeDown
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, instance: bad, severity: warning}
            exp_annotations: {summary: "bad is not answering."}

  - name: NodeNotReady
    interval: 1m
    input_series:
      - {series: 'gridlog_ready{job="gridlog",node="bad"}', values: 0x30}
      - {series: 'gridlog_ready{job="gridlog",node="good"}', values: 0 0 1x28}
    alert_rule_test:
      - {alertname: GridlogNodeNotReady, eval_time: 4m}
      - alertname: GridlogNodeNotReady
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: bad, severity: warning}
            exp_annotations: {summary: "bad is waiting for something. Its /readyz says what."}

  - name: ShardOnOneReplica
    interval: 1m
    input_series:
      - {series: 'gridlog_role{job="gridlog",node="a",role="replica",shard="0"}', values: 1x30}
      - {series: 'gridlog_replica_serving{job="gridlog",node="a"}', values: 1x30}
      - {series: 'gridlog_role{job="gridlog",node="b",role="replica",shard="0"}', values: 1x30}
      - {series: 'gridlog_replica_serving{job="gridlog",node="b"}', values: 1x4 0x25}
    alert_rule_test:
      - {alertname: GridlogShardOnOneReplica, eval_time: 9m}
      - alertname: GridlogShardOnOneReplica
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, shard: "0", severity: warning}
            exp_annotations: {summary: "Only one replica of shard 0 is serving."}

  - name: FrequentElections
    interval: 1m
    input_series:
      - {series: 'gridlog_elections_won_total{job="gridlog",node="leader-1"}', values: 1x4 2x4 3+2x20}
    alert_rule_test:
      - {alertname: GridlogFrequentElections, eval_time: 9m}
      - alertname: GridlogFrequentElections
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, severity: warning}
            exp_annotations: {summary: "There have been more than five elections in ten minutes."}

  - name: SlowWrites
    interval: 1m
    input_series:
      - {series: 'gridlog_log_batch_seconds_bucket{job="gridlog",node="bad",le="0.016384"}', values: 0x30}
      - {series: 'gridlog_log_batch_seconds_bucket{job="gridlog",node="bad",le="0.032768"}', values: 0+60x30}
      - {series: 'gridlog_log_batch_seconds_bucket{job="gridlog",node="bad",le="+Inf"}', values: 0+60x30}
      - {series: 'gridlog_log_batch_seconds_bucket{job="gridlog",node="good",le="0.016384"}', values: 0+60x30}
      - {series: 'gridlog_log_batch_seconds_bucket{job="gridlog",node="good",le="0.032768"}', values: 0+60x30}
      - {series: 'gridlog_log_batch_seconds_bucket{job="gridlog",node="good",le="+Inf"}', values: 0+60x30}
    alert_rule_test:
      - {alertname: GridlogSlowWrites, eval_time: 4m}
      - alertname: GridlogSlowWrites
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: bad, severity: warning}
            exp_annotations: {summary: "bad waits over 20 ms for one batch in a hundred to be logged."}

  - name: SlowReads
    interval: 1m
    input_series:
      - {series: 'gridlog_read_round_seconds_bucket{job="gridlog",node="bad",le="0.016384"}', values: 0x30}
      - {series: 'gridlog_read_round_seconds_bucket{job="gridlog",node="bad",le="0.032768"}', values: 0+60x30}
      - {series: 'gridlog_read_round_seconds_bucket{job="gridlog",node="bad",le="+Inf"}', values: 0+60x30}
      - {series: 'gridlog_read_round_seconds_bucket{job="gridlog",node="good",le="0.016384"}', values: 0+60x30}
      - {series: 'gridlog_read_round_seconds_bucket{job="gridlog",node="good",le="0.032768"}', values: 0+60x30}
      - {series: 'gridlog_read_round_seconds_bucket{job="gridlog",node="good",le="+Inf"}', values: 0+60x30}
    alert_rule_test:
      - {alertname: GridlogSlowReads, eval_time: 4m}
      - alertname: GridlogSlowReads
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: bad, severity: warning}
            exp_annotations: {summary: "bad waits over 20 ms for one read quorum in a hundred."}

  - name: SlowDisk
    interval: 1m
    input_series:
      - {series: 'gridlog_vote_sync_seconds_bucket{job="gridlog",node="bad",le="0.016384"}', values: 0x30}
      - {series: 'gridlog_vote_sync_seconds_bucket{job="gridlog",node="bad",le="0.032768"}', values: 0+60x30}
      - {series: 'gridlog_vote_sync_seconds_bucket{job="gridlog",node="bad",le="+Inf"}', values: 0+60x30}
      - {series: 'gridlog_vote_sync_seconds_bucket{job="gridlog",node="good",le="0.016384"}', values: 0+60x30}
      - {series: 'gridlog_vote_sync_seconds_bucket{job="gridlog",node="good",le="0.032768"}', values: 0+60x30}
      - {series: 'gridlog_vote_sync_seconds_bucket{job="gridlog",node="good",le="+Inf"}', values: 0+60x30}
    alert_rule_test:
      - {alertname: GridlogSlowDisk, eval_time: 4m}
      - alertname: GridlogSlowDisk
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: bad, severity: warning}
            exp_annotations: {summary: "bad takes over 20 ms for one sync in a hundred."}

  - name: NodeBusy
    interval: 1m
    input_series:
      - {series: 'gridlog_busy_ratio{job="gridlog",node="bad"}', values: 0.9x30}
      - {series: 'gridlog_busy_ratio{job="gridlog",node="good"}', values: 0.5x9 1 0.5x19}
    alert_rule_test:
      - {alertname: GridlogNodeBusy, eval_time: 4m}
      - alertname: GridlogNodeBusy
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: bad, severity: warning}
            exp_annotations: {summary: "A thread of bad is nearly saturated."}

  - name: ReplicaLagging
    interval: 1m
    input_series:
      - {series: 'gridlog_replica_backlog_seconds{job="gridlog",node="bad"}', values: 0.5x30}
      - {series: 'gridlog_replica_backlog_seconds{job="gridlog",node="good"}', values: 0.001x30}
    alert_rule_test:
      - {alertname: GridlogReplicaLagging, eval_time: 1m}
      - alertname: GridlogReplicaLagging
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: bad, severity: warning}
            exp_annotations: {summary: "bad is not keeping up with the log."}

  - name: CheckpointStuck
    interval: 1m
    input_series:
      - {series: 'gridlog_replica_applied_slot{job="gridlog",node="bad"}', values: 0+900x30}
      - {series: 'gridlog_replica_applied_slot{job="gridlog",node="good"}', values: 5x30}
      - {series: 'gridlog_replica_durable_slot{job="gridlog",node="bad"}', values: 0+900x4 3600x25}
      - {series: 'gridlog_replica_durable_slot{job="gridlog",node="good"}', values: 5x30}
    alert_rule_test:
      - {alertname: GridlogCheckpointStuck, eval_time: 4m}
      - alertname: GridlogCheckpointStuck
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: bad, severity: warning}
            exp_annotations: {summary: "bad applies slots, but saves none."}

  - name: LogNotTrimmed
    interval: 1m
    input_series:
      - {series: 'gridlog_acceptor_votes{job="gridlog",node="bad"}', values: 0+900x30}
      - {series: 'gridlog_acceptor_votes{job="gridlog",node="good"}', values: 0+900x30}
      - {series: 'gridlog_acceptor_trimmed_slot{job="gridlog",node="bad"}', values: 0+9x4 36x25}
      - {series: 'gridlog_acceptor_trimmed_slot{job="gridlog",node="good"}', values: 0+9x30}
    alert_rule_test:
      - {alertname: GridlogLogNotTrimmed, eval_time: 4m}
      - alertname: GridlogLogNotTrimmed
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: bad, severity: warning}
            exp_annotations: {summary: "The votes on bad pile up, and will fill its disk."}

  - name: ShardNearlyFull
    interval: 1m
    input_series:
      - {series: 'gridlog_replica_state_bytes{job="gridlog",node="bad"}', values: 90x30}
      - {series: 'gridlog_replica_state_bytes{job="gridlog",node="good"}', values: 80x30}
      - {series: 'gridlog_replica_state_limit_bytes{job="gridlog",node="bad"}', values: 100x30}
      - {series: 'gridlog_replica_state_limit_bytes{job="gridlog",node="good"}', values: 100x30}
    alert_rule_test:
      - {alertname: GridlogShardNearlyFull, eval_time: 4m}
      - alertname: GridlogShardNearlyFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: bad, severity: warning}
            exp_annotations: {summary: "bad holds over 85% of its memory limit."}

  - name: CertificateExpiring
    interval: 1m
    input_series:
      - {series: 'gridlog_certificate_expiry_seconds{job="gridlog",node="bad"}', values: 605400x30}
      - {series: 'gridlog_certificate_expiry_seconds{job="gridlog",node="good"}', values: 9000000x30}
    alert_rule_test:
      - {alertname: GridlogCertificateExpiring, eval_time: 4m}
      - alertname: GridlogCertificateExpiring
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, node: bad, severity: warning}
            exp_annotations: {summary: "The certificate of bad runs out within a week."}
