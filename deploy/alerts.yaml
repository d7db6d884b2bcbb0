# Prometheus alert rules. They expect one scrape job per cluster, with "revstore" in its name, that lists only voters.
groups:
  - name: revstore
    rules:
      - alert: RevstoreQuorumLost
        expr: sum by (job) (up{job=~".*revstore.*"}) <= count by (job) (up{job=~".*revstore.*"}) / 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has no majority of running members, so writes and default reads fail."
      - alert: RevstoreNoLeader
        expr: etcd_server_has_leader{job=~".*revstore.*"} == 0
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
        expr: up{job=~".*revstore.*"} == 0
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
      - alert: RevstorePeerUnreachable
        expr: etcd_network_active_peers{job=~".*revstore.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no connection to member {{ $labels.Remote }}."
      - alert: RevstoreFrequentLeaderChanges
        expr: increase(etcd_server_leader_changes_seen_total{job=~".*revstore.*"}[15m]) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} saw over 5 leaders in 15 minutes. Check the network, the disks and --election-timeout."
      - alert: RevstoreProposalsFailing
        expr: rate(etcd_server_proposals_failed_total{job=~".*revstore.*"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses writes or lets them time out. It is overloaded or cut off."
      - alert: RevstoreSlowDisk
        expr: histogram_quantile(0.99, rate(etcd_disk_wal_fsync_duration_seconds_bucket{job=~".*revstore.*"}[5m])) > 0.05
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
        expr: etcd_mvcc_db_total_size_in_bytes{job=~".*revstore.*"} / (etcd_server_quota_backend_bytes > 0) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 85% of --quota-backend-bytes or, without one, of its disk."
      - alert: RevstoreCertificateExpiring
        expr: revstore_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} certificate of {{ $labels.instance }} expires within 14 days."
