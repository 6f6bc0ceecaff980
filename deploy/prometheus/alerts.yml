# docs/health.md says what each alert means and what to do. A cluster has two Prometheus jobs: one
# whose name begins with "gridlog", and one that has that name and "-health".
groups:
  # The nodes judge the cluster as `gridlog health` does. These rules only pass on what they find.
  - name: gridlog-health
    rules:
      # A node that is cut off takes the rest for dead, so only those with the most answers count.
      - record: job:gridlog_trouble:max
        expr: >-
          max by (job, kind, severity, subject, remedy) (gridlog_trouble and on (job, instance)
          (gridlog_nodes_answering == on (job) group_left max by (job) (gridlog_nodes_answering)))

      - alert: GridlogCritical
        expr: job:gridlog_trouble:max{severity="critical", kind!~"log_began_again|replica_diverged|acceptor_disk_full"}
        for: 30s
        annotations: &trouble
          summary: "{{ $labels.subject }}: {{ $labels.kind }}"
          description: "{{ $labels.remedy }} `gridlog health` has the details."

      # No election or restart causes these, so there is nothing to wait out.
      - alert: GridlogCriticalAtOnce
        expr: job:gridlog_trouble:max{kind=~"log_began_again|replica_diverged|acceptor_disk_full"}
        annotations: *trouble

      - alert: GridlogWarning
        expr: job:gridlog_trouble:max{severity="warning"}
        for: 2m
        annotations: *trouble

      - alert: GridlogHealthUnknown
        expr: max by (job) (up{job=~"gridlog.*-health"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node reports the cluster's health. Run `gridlog health`."

      # The first part names each cluster that lacks the job. The second needs no node to be up.
      - alert: GridlogHealthNotScraped
        expr: >-
          (label_replace(count by (job) (gridlog_role), "job", "$1-health", "job", "(.*)") unless on (job) up)
          or on () absent(up{job=~"gridlog.*-health"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus has no targets for a cluster's health, so no trouble raises an alert. See docs/health.md."

  # These need minutes of history, which the nodes do not keep.
  - name: gridlog-trends
    rules:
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

      - alert: GridlogLogNotTrimmed
        expr: changes(gridlog_acceptor_trimmed_slot[10m]) == 0 and delta(gridlog_acceptor_votes[10m]) > 1000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The votes on {{ $labels.node }} pile up, and will fill its disk."

  # Chores that are overdue.
  - name: gridlog-upkeep
    rules:
      - alert: GridlogBackupOld
        expr: time() - max by (job) (gridlog_last_backup_seconds) > 25 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No backup has finished for over a day."

      # These two come from `gridlog archive status --metrics`, which reads only the store.
      - alert: GridlogArchiveLate
        expr: time() - gridlog_archive_newest_seconds > 90 or absent(gridlog_archive_newest_seconds)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive lacks over 90 s of writes, which would be lost with the site, or nobody watches it."

      - alert: GridlogArchiveDamaged
        expr: gridlog_archive_damaged_objects > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A recent base of the archive is damaged or incomplete."

      # A gateway has no `node` label. The certificates of nodes are among the troubles above.
      - alert: GridlogGatewayCertificateExpiring
        expr: >-
          gridlog_certificate_expiry_seconds{node=""} - time() < 7 * 86400
          or gridlog_authority_expiry_seconds{node=""} - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of the gateway at {{ $labels.instance }}, or its authority, is about to expire."

      - alert: GridlogClientCertificateExpiring
        expr: >-
          max by (job, tenant) (label_replace(gridlog_client_certificate_expiry_seconds, "job", "$1", "job", "(.*)-gateways"))
          - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of tenant {{ $labels.tenant }} expires within a week, and no renewed one has been used. `gridlog certs list` names it."

      - alert: GridlogUpgradeUnfinished
        expr: >-
          count by (job) (count by (job, newest_format) (gridlog_build_info{node!=""})
          unless count_values by (job) ("newest_format", gridlog_log_format))
        for: 7d
        labels: {severity: warning}
        annotations:
          summary: "Some nodes have had a newer release for a week. Upgrade the rest, and run `gridlog upgrade finish`."

  - name: gridlog-tenants
    rules:
      # A tenant is the hash of a name. `gridlog certs list` shows both.
      - record: job:gridlog_requests_total:rate5m
        expr: >-
          sum by (job, tenant, operation, outcome) (rate(gridlog_requests_total[5m]))
