# Prometheus alert rules. They expect one scrape job per cluster, with any name, that lists only voters.
groups:
  - name: revstore
    rules:
      # A job is recognized by a metric that only members export: for a day, and then while all its targets are down.
      - record: job:revstore:present
        expr: >-
          group by (job) (last_over_time(revstore_log_trusted[1d]))
          or job:revstore:present and on (job) max by (job) (up) == 0
      - alert: RevstoreTargetsMissing
        expr: job:revstore:present unless on (job) up or absent(job:revstore:present)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus finds no member. Service discovery can depend on the API server, which fails with them."
      - alert: RevstoreQuorumLost
        expr: >-
          sum by (job) (up) <= count by (job) (up) / 2
          and on (job) job:revstore:present
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has no majority of running members, so writes and linearizable reads fail."
      - alert: RevstoreNoLeader
        expr: >-
          etcd_server_has_leader == 0
          and on (job) job:revstore:present
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} knows no leader. 'revctl status' shows what it waits for."
      - alert: RevstoreAlarm
        expr: max by (job) (revstore_alarms) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has an alarm. With NOSPACE it refuses puts until space is freed."
      - alert: RevstoreMemberDown
        expr: >-
          up == 0
          and on (job) job:revstore:present
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down."
      - alert: RevstoreMemberFileFailing
        expr: revstore_member_file_failing == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot record its peers outside its data directory. Its log names the paths."
      - alert: RevstoreMemberNotServing
        expr: revstore_serving == 0 or revstore_log_trusted == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up, so the cluster tolerates one failure less."
      - alert: RevstoreMemberProblem
        expr: revstore_problems > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs attention. 'revctl status' names the problem."
      - alert: RevstoreMemberSlow
        expr: avg_over_time(revstore_member_slow[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than the other members. The cause is: {{ $labels.cause }}."
      - alert: RevstorePeerUnreachable
        expr: >-
          etcd_network_active_peers == 0
          and on (job) job:revstore:present
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no connection to member {{ $labels.Remote }}."
      - alert: RevstoreFrequentLeaderChanges
        expr: >-
          increase(etcd_server_leader_changes_seen_total[15m]) > 5
          and on (job) job:revstore:present
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} saw over 5 leaders in 15 minutes. Check the network, the disks and --election-timeout."
      - alert: RevstoreProposalsFailing
        expr: >-
          rate(etcd_server_proposals_failed_total[5m]) > 1
          and on (job) job:revstore:present
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses writes or lets them time out. It is overloaded or cut off."
      - alert: RevstoreSlowDisk
        expr: >-
          histogram_quantile(0.99, rate(etcd_disk_wal_fsync_duration_seconds_bucket[5m])) > 0.05
          and on (job) job:revstore:present
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of log syncs on {{ $labels.instance }} is over 50 ms."
      - alert: RevstoreDiskFilling
        expr: predict_linear(revstore_disk_free_bytes[15m], 3600) < revstore_disk_reserve_bytes or revstore_disk_free_bytes < revstore_disk_reserve_bytes + 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has under 1 GiB free beyond its reserve, or will be full within an hour."
      - alert: RevstoreQuotaNearlyReached
        expr: >-
          etcd_mvcc_db_total_size_in_bytes / (etcd_server_quota_backend_bytes > 0) > 0.85
          and on (job) job:revstore:present
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 85% of --quota-backend-bytes or, without one, of its disk."
      - alert: RevstoreCertificateExpiring
        expr: revstore_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} certificate of {{ $labels.instance }} expires within 14 days."
      - alert: RevstoreArchiveStale
        # The second term keeps the alert once the archivers have been gone for a day. To retire one, exclude its job there.
        expr: |
          time() - max by (job) (max_over_time(revstore_archive_point_timestamp_seconds[1d])) > 120
          or (
            max by (job) (max_over_time(ALERTS{alertname="RevstoreArchiveStale"}[1d]))
            unless max by (job) (max_over_time(revstore_archive_point_timestamp_seconds[1d]))
          )
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The newest point of {{ $labels.job }} is over 2 minutes old. The archiver's log has the cause."
