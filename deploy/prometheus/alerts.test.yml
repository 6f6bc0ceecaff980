# promtool test rules alerts.test.yml
#
# Each alert is quiet at first, and later fires for the faulty series alone. A value is a minute.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: A trouble that two nodes report is one alert
    interval: 1m
    input_series:
      - {series: 'gridlog_nodes_answering{job="gridlog-health",instance="a"}', values: 14x30}
      - {series: 'gridlog_nodes_answering{job="gridlog-health",instance="b"}', values: 14x30}
      - {series: 'gridlog_trouble{job="gridlog-health",instance="a",kind="shard_full",severity="critical",subject="shard 1",remedy="Mend it."}', values: _x5 1x25}
      - {series: 'gridlog_trouble{job="gridlog-health",instance="b",kind="shard_full",severity="critical",subject="shard 1",remedy="Mend it."}', values: _x5 1x25}
    alert_rule_test:
      - {alertname: GridlogCritical, eval_time: 4m}
      - {alertname: GridlogWarning, eval_time: 25m}
      - alertname: GridlogCritical
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog-health, kind: shard_full, severity: critical, subject: shard 1, remedy: Mend it.}
            exp_annotations: {summary: "shard 1: shard_full", description: "Mend it. `gridlog health` has the details."}

  - name: Some troubles alert as soon as they are seen, and only once
    interval: 1m
    input_series:
      - {series: 'gridlog_nodes_answering{job="gridlog-health",instance="a"}', values: 14x30}
      - {series: 'gridlog_trouble{job="gridlog-health",instance="a",kind="replica_diverged",severity="critical",subject="replica-0-0",remedy="Mend it."}', values: _x5 1x25}
      - {series: 'gridlog_trouble{job="gridlog-health",instance="a",kind="log_began_again",severity="critical",subject="replica-0-1",remedy="Mend it."}', values: _x5 1x25}
      - {series: 'gridlog_trouble{job="gridlog-health",instance="a",kind="acceptor_disk_full",severity="critical",subject="acceptor-0-0",remedy="Mend it."}', values: _x5 1x25}
      - {series: 'gridlog_trouble{job="gridlog-health",instance="a",kind="no_leader",severity="critical",subject="the leaders",remedy="Mend it."}', values: _x5 1x25}
    alert_rule_test:
      - {alertname: GridlogCriticalAtOnce, eval_time: 4m}
      - {alertname: GridlogCritical, eval_time: 5m}
      - alertname: GridlogCriticalAtOnce
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: gridlog-health, kind: replica_diverged, severity: critical, subject: replica-0-0, remedy: Mend it.}
            exp_annotations: {summary: "replica-0-0: replica_diverged", description: "Mend it. `gridlog health` has the details."}
          - exp_labels: {job: gridlog-health, kind: log_began_again, severity: critical, subject: replica-0-1, remedy: Mend it.}
            exp_annotations: {summary: "replica-0-1: log_began_again", description: "Mend it. `gridlog health` has the details."}
          - exp_labels: {job: gridlog-health, kind: acceptor_disk_full, severity: critical, subject: acceptor-0-0, remedy: Mend it.}
            exp_annotations: {summary: "acceptor-0-0: acceptor_disk_full", description: "Mend it. `gridlog health` has the details."}
      - alertname: GridlogCritical
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog-health, kind: no_leader, severity: critical, subject: the leaders, remedy: Mend it.}
            exp_annotations: {summary: "the leaders: no_leader", description: "Mend it. `gridlog health` has the details."}

  - name: A node that is cut off is not believed
    interval: 1m
    input_series:
      - {series: 'gridlog_nodes_answering{job="gridlog-health",instance="a"}', values: 14x4 13x25}
      - {series: 'gridlog_nodes_answering{job="gridlog-health",instance="b"}', values: 14x4 1x25}
      - {series: 'gridlog_trouble{job="gridlog-health",instance="a",kind="node_down",severity="warning",subject="leader-1",remedy="Mend it."}', values: _x5 1x25}
      - {series: 'gridlog_trouble{job="gridlog-health",instance="b",kind="no_quorum",severity="critical",subject="the acceptors",remedy="Mend it."}', values: _x5 1x25}
    alert_rule_test:
      - {alertname: GridlogWarning, eval_time: 6m}
      - {alertname: GridlogCritical, eval_time: 25m}
      - alertname: GridlogWarning
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog-health, kind: node_down, severity: warning, subject: leader-1, remedy: Mend it.}
            exp_annotations: {summary: "leader-1: node_down", description: "Mend it. `gridlog health` has the details."}

  - name: HealthUnknown
    interval: 1m
    input_series:
      - {series: 'up{job="gridlog-health",instance="a"}', values: 0x30}
      - {series: 'up{job="gridlog-health",instance="b"}', values: 1x4 0x25}
    alert_rule_test:
      - {alertname: GridlogHealthUnknown, eval_time: 4m}
      - alertname: GridlogHealthUnknown
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog-health, severity: critical}
            exp_annotations: {summary: "No node reports the cluster's health. Run `gridlog health`."}

  - name: No job scrapes any cluster's health
    interval: 1m
    input_series:
      - {series: 'up{job="gridlog-health",instance="a"}', values: 1x4 stale}
    alert_rule_test:
      - {alertname: GridlogHealthNotScraped, eval_time: 4m}
      - alertname: GridlogHealthNotScraped
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Prometheus has no targets for a cluster's health, so no trouble raises an alert. See docs/health.md."}

  - name: One of two clusters has no job for its health
    interval: 1m
    input_series:
      - {series: 'gridlog_role{job="gridlog",node="leader-0",role="leader"}', values: 1x30}
      - {series: 'gridlog_role{job="gridlog-b",node="leader-0",role="leader"}', values: 1x30}
      - {series: 'up{job="gridlog-health",instance="a"}', values: 1x30}
      - {series: 'up{job="gridlog-b-health",instance="b"}', values: 1x4 stale}
    alert_rule_test:
      - {alertname: GridlogHealthNotScraped, eval_time: 4m}
      - alertname: GridlogHealthNotScraped
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog-b-health, severity: critical}
            exp_annotations: {summary: "Prometheus has no targets for a cluster's health, so no trouble raises an alert. See docs/health.md."}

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

  - name: Requests are added up for each tenant
    interval: 1m
    input_series:
      - {series: 'gridlog_requests_total{job="gridlog",node="a",tenant="1f",operation="stat",outcome="ok"}', values: 0+60x10}
      - {series: 'gridlog_requests_total{job="gridlog",node="b",tenant="1f",operation="stat",outcome="ok"}', values: 0+60x10}
      - {series: 'gridlog_requests_total{job="gridlog",node="b",tenant="other",operation="stat",outcome="ok"}', values: 0+60x10}
    promql_expr_test:
      - expr: job:gridlog_requests_total:rate5m
        eval_time: 9m
        exp_samples:
          - {labels: 'job:gridlog_requests_total:rate5m{job="gridlog",tenant="1f",operation="stat",outcome="ok"}', value: 2}
          - {labels: 'job:gridlog_requests_total:rate5m{job="gridlog",tenant="other",operation="stat",outcome="ok"}', value: 1}

  - name: BackupOld goes by the node that has heard of the latest
    interval: 1m
    input_series:
      - {series: 'gridlog_last_backup_seconds{job="bad",node="a"}', values: -90000x70}
      - {series: 'gridlog_last_backup_seconds{job="good",node="a"}', values: -90000x70}
      - {series: 'gridlog_last_backup_seconds{job="good",node="b"}', values: -9000x70}
    alert_rule_test:
      - {alertname: GridlogBackupOld, eval_time: 4m}
      - alertname: GridlogBackupOld
        eval_time: 65m
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "No backup has finished for over a day."}

  - name: ArchiveLate fires when the newest moment stays where it is
    interval: 30s
    input_series:
      - {series: 'gridlog_archive_newest_seconds{job="bad"}', values: 0+30x10 300x10}
      - {series: 'gridlog_archive_newest_seconds{job="good"}', values: -40+30x21}
      - {series: 'gridlog_archive_damaged_objects{job="bad"}', values: 1x21}
      - {series: 'gridlog_archive_damaged_objects{job="good"}', values: 0x21}
    alert_rule_test:
      - {alertname: GridlogArchiveLate, eval_time: 6m}
      - alertname: GridlogArchiveLate
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: bad, severity: critical}
            exp_annotations: {summary: "The archive lacks over 90 s of writes, which would be lost with the site, or nobody watches it."}
      - alertname: GridlogArchiveDamaged
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "A recent base of the archive is damaged or incomplete."}

  - name: ArchiveLate fires when nobody writes the metrics
    interval: 30s
    alert_rule_test:
      - alertname: GridlogArchiveLate
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The archive lacks over 90 s of writes, which would be lost with the site, or nobody watches it."}

  - name: Certificates of gateways, and of clients that have shown no renewed one anywhere
    interval: 1m
    input_series:
      - {series: 'gridlog_certificate_expiry_seconds{job="gridlog-gateways",instance="bad"}', values: 605400x30}
      - {series: 'gridlog_certificate_expiry_seconds{job="gridlog-gateways",instance="good"}', values: 9000000x30}
      - {series: 'gridlog_certificate_expiry_seconds{job="gridlog",instance="a",node="a"}', values: 605400x30}
      - {series: 'gridlog_client_certificate_expiry_seconds{job="gridlog-gateways",instance="good",tenant="bad"}', values: 605400x30}
      - {series: 'gridlog_client_certificate_expiry_seconds{job="gridlog-gateways",instance="good",tenant="renewed"}', values: 9000000x30}
      - {series: 'gridlog_client_certificate_expiry_seconds{job="gridlog",instance="a",node="a",tenant="renewed"}', values: 605400x30}
    alert_rule_test:
      - {alertname: GridlogGatewayCertificateExpiring, eval_time: 4m}
      - {alertname: GridlogClientCertificateExpiring, eval_time: 4m}
      - alertname: GridlogGatewayCertificateExpiring
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog-gateways, instance: bad, severity: warning}
            exp_annotations: {summary: "The certificate of the gateway at bad, or its authority, is about to expire."}
      - alertname: GridlogClientCertificateExpiring
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: gridlog, tenant: bad, severity: warning}
            exp_annotations: {summary: "The certificate of tenant bad expires within a week, and no renewed one has been used. `gridlog certs list` names it."}

  - name: UpgradeUnfinished begins to wait once a node serves a later format than the log's
    interval: 1m
    input_series:
      - {series: 'gridlog_build_info{job="bad",node="a",newest_format="4"}', values: 1x10}
      - {series: 'gridlog_build_info{job="bad",node="b",newest_format="5"}', values: 1x10}
      - {series: 'gridlog_log_format{job="bad",node="b"}', values: 4x10}
      - {series: 'gridlog_build_info{job="good",node="a",newest_format="5"}', values: 1x10}
      - {series: 'gridlog_log_format{job="good",node="a"}', values: 5x10}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="GridlogUpgradeUnfinished"})
        eval_time: 5m
        exp_samples: [{labels: '{job="bad"}', value: 1}]
