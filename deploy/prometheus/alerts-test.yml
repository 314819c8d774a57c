# Run with `promtool test rules alerts-test.yml`.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a failover pages nobody, but silence from every store does
    interval: 15s
    input_series:
      - {series: 'up{job="synod", cluster="a", process="store"}', values: "1x20"}
      - {series: 'synod_store_primary{cluster="a"}', values: "1 1 0 1 1 1 1 1 stale"}
    alert_rule_test:
      - {alertname: SynodNoPrimary, eval_time: 45s, exp_alerts: []}
      - alertname: SynodNoPrimary
        eval_time: 3m
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations: {summary: "a takes no writes. Run `synod status`."}

  - name: a survey pages only while it stops writes
    interval: 1m
    input_series:
      - {series: 'synod_log_surveying{cluster="a", instance="1"}', values: "1x10"}
      - {series: 'synod_store_primary{cluster="a", instance="2"}', values: "1x4 0x5"}
    alert_rule_test:
      - {alertname: SynodWaitsAfterReboot, eval_time: 4m, exp_alerts: []}
      - alertname: SynodWaitsAfterReboot
        eval_time: 8m
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations:
              summary: >-
                a waits for a member after a reboot. Start it, or if no disk was restored,
                run `synod member vouch`, or `synod fleet vouch` for all clusters.

  - name: two votes of three leave none to spare
    interval: 1m
    input_series:
      - {series: 'up{job="synod", cluster="a", process="log", instance="1"}', values: "1x40"}
      - {series: 'up{job="synod", cluster="a", process="log", instance="2"}', values: "1x40"}
      - {series: 'up{job="synod", cluster="a", process="log", instance="3"}', values: "1x40"}
      - {series: 'synod_log_voter{cluster="a", instance="1"}', values: "1x40"}
      - {series: 'synod_log_voter{cluster="a", instance="2"}', values: "1x40"}
      - {series: 'synod_log_voter{cluster="a", instance="3"}', values: "1x20 0x20"}
    alert_rule_test:
      - {alertname: SynodNoVoteToSpare, eval_time: 20m, exp_alerts: []}
      - alertname: SynodNoVoteToSpare
        eval_time: 35m
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations: {summary: "One more failure stops writes in a."}

  - name: a filling disk slows writes and then stops them, and replicas have no headroom to report
    interval: 15s
    input_series:
      - {series: 'synod_store_throttled_seconds_total{cluster="a", instance="1"}', values: "0x8 5 20 30x8"}
      - {series: 'synod_store_write_headroom_bytes{cluster="a", instance="1"}', values: "9000000x10 0x8"}
      - {series: 'synod_store_write_headroom_bytes{cluster="a", instance="2"}', values: "NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN"}
    alert_rule_test:
      - {alertname: SynodWritesThrottled, eval_time: 2m, exp_alerts: []}
      - {alertname: SynodWritesRefused, eval_time: 2m30s, exp_alerts: []}
      - alertname: SynodWritesThrottled
        eval_time: 2m30s
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations:
              summary: "a is slowing writes for a disk that is nearly full. `synod status` says which."
      - alertname: SynodWritesRefused
        eval_time: 3m
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations:
              summary: "a refuses writes until a full disk has room. `synod status` says which."

  - name: a sick member is named once, however many log nodes know of it
    interval: 15s
    input_series:
      - {series: 'synod_log_peer_sick{cluster="a", instance="1", peer="2"}', values: "0 0 1 1 1 0"}
      - {series: 'synod_log_peer_sick{cluster="a", instance="3", peer="2"}', values: "0 0 1 1 1 0"}
      - {series: 'synod_log_peer_sick{cluster="a", instance="1", peer="3"}', values: "0x5"}
    alert_rule_test:
      - {alertname: SynodMemberSick, eval_time: 15s, exp_alerts: []}
      - alertname: SynodMemberSick
        eval_time: 45s
        exp_alerts:
          - exp_labels: {cluster: a, peer: "2", severity: ticket}
            exp_annotations: {summary: "Member 2 of a is much slower than its peers. `synod status` says why."}

  - name: a wrong clock is named once, and only if it stays wrong
    interval: 15s
    input_series:
      - {series: 'synod_log_peer_clock_error_seconds{cluster="a", instance="1", peer="2"}', values: "3600x6"}
      - {series: 'synod_log_peer_clock_error_seconds{cluster="a", instance="3", peer="2"}', values: "3600x6"}
      - {series: 'synod_log_peer_clock_error_seconds{cluster="a", instance="1", peer="3"}', values: "5 5 0x4"}
    alert_rule_test:
      - alertname: SynodClockWrong
        eval_time: 75s
        exp_alerts:
          - exp_labels: {cluster: a, peer: "2", severity: ticket}
            exp_annotations: {summary: "The clock of member 2 of a is 3600 s from the others."}

  - name: only a long holdup pages, and only a lasting lack of a successor
    interval: 15s
    input_series:
      - {series: 'synod_store_writes_held_seconds{cluster="a"}', values: "0 2 0 0 7 22"}
      - {series: 'synod_store_lacks_successor{cluster="a"}', values: "1 1 0 1x8"}
      - {series: 'synod_store_unreadable_tables{instance="db1"}', values: "0 1"}
    alert_rule_test:
      - {alertname: SynodWritesHeldUp, eval_time: 15s, exp_alerts: []}
      - alertname: SynodWritesHeldUp
        eval_time: 75s
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations: {summary: "No commit has completed in a for 22 s. `synod status` says why."}
      - {alertname: SynodNoSuccessor, eval_time: 75s, exp_alerts: []}
      - alertname: SynodNoSuccessor
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations: {summary: "If the primary of a fails, no member can take over at once. `synod status` says why."}
      - alertname: SynodTableUnreadable
        eval_time: 15s
        exp_alerts:
          - exp_labels: {instance: db1, severity: page}
            exp_annotations: {summary: "db1 has a table that cannot be read. `synod status` names it."}

  - name: a certificate is announced thirty days before it expires
    interval: 1m
    input_series:
      # Thirty days and ten minutes after the test's clock starts.
      - {series: 'synod_certificate_expiry_timestamp_seconds{instance="db1"}', values: "2592600x20"}
    alert_rule_test:
      - {alertname: SynodCertificateExpiring, eval_time: 5m, exp_alerts: []}
      - {alertname: SynodCertificateAboutToExpire, eval_time: 15m, exp_alerts: []}
      - alertname: SynodCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: db1, severity: ticket}
            exp_annotations: {summary: "The certificate of db1 expires within 30 days. Run `synod cert renew`."}

  - name: an archive's lag and its gaps go by the leader, since a member that is cut off hears no news
    interval: 1m
    input_series:
      - {series: 'synod_log_leader{cluster="a", instance="db1"}', values: "1x12"}
      - {series: 'synod_log_leader{cluster="a", instance="db2"}', values: "0x12"}
      - {series: 'synod_archive_lag_seconds{cluster="a", instance="db1"}', values: "1 1 1 1+60x9"}
      - {series: 'synod_archive_lag_seconds{cluster="a", instance="db2"}', values: "1000+60x12"}
      - {series: 'synod_archive_gaps{cluster="a", instance="db1"}', values: "0x9 1 1 1"}
      - {series: 'synod_archive_gaps{cluster="a", instance="db2"}', values: "1x12"}
    alert_rule_test:
      - {alertname: SynodArchiveBehind, eval_time: 7m, exp_alerts: []}
      - {alertname: SynodArchiveGap, eval_time: 7m, exp_alerts: []}
      - alertname: SynodArchiveBehind
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: a, instance: db1, severity: page}
            exp_annotations: {summary: "The log of a has not been archived for five minutes. See \"A lagging archive\" in the runbook."}
      - alertname: SynodArchiveGap
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: a, instance: db1, severity: page}
            exp_annotations: {summary: "The archive of a has a gap, and nothing after it can be restored. Run `synod backup create`."}

  - name: only a cluster that has an archive is asked for a fresh backup
    interval: 1m
    input_series:
      # The test's clock starts at 0, so these backups were taken 36 hours before it.
      - {series: 'synod_backup_timestamp_seconds{cluster="a", instance="db1"}', values: "-129600x70"}
      - {series: 'synod_backup_timestamp_seconds{cluster="b", instance="db2"}', values: "-129600x70"}
      - {series: 'synod_archives{cluster="a", instance="db1"}', values: "1x70"}
      - {series: 'synod_archives{cluster="b", instance="db2"}', values: "0x70"}
    alert_rule_test:
      - {alertname: SynodBackupOld, eval_time: 30m, exp_alerts: []}
      - alertname: SynodBackupOld
        eval_time: 65m
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations: {summary: "An archive of a has no backup from the last 36 hours. Run `synod backup create`."}

  - name: a difference pages once for the cluster, and the rows that were kept go on doing so
    interval: 1m
    input_series:
      - {series: 'synod_store_differences{cluster="a", instance="1"}', values: "0 1 1 0 0"}
      - {series: 'synod_store_differences{cluster="a", instance="2"}', values: "0 1 1 0 0"}
      - {series: 'synod_store_kept_folders{cluster="a", instance="2"}', values: "0 0 1 1 1"}
    alert_rule_test:
      - alertname: SynodMembersDiffer
        eval_time: 1m
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations: {summary: "Members of a hold different rows. See \"Stores that differ\" in the runbook."}
      - {alertname: SynodMembersDiffer, eval_time: 4m, exp_alerts: []}
      - alertname: SynodRowsKept
        eval_time: 4m
        exp_alerts:
          - exp_labels: {cluster: a, instance: "2", severity: page}
            exp_annotations: {summary: "2 has set rows aside that its peers or the log contradict. `synod status` says where."}

  - name: a comparison is overdue after two intervals, unless it is turned off
    interval: 1m
    input_series:
      - {series: 'synod_store_primary{cluster="a"}', values: "1 1"}
      - {series: 'synod_store_comparison_interval_seconds{cluster="a"}', values: "86400 86400"}
      - {series: 'synod_store_comparison_age_seconds{cluster="a"}', values: "100000 180000"}
      - {series: 'synod_store_primary{cluster="b"}', values: "1 1"}
      - {series: 'synod_store_comparison_interval_seconds{cluster="b"}', values: "0 0"}
      - {series: 'synod_store_comparison_age_seconds{cluster="b"}', values: "100000 180000"}
    alert_rule_test:
      - {alertname: SynodComparisonOverdue, eval_time: 0m, exp_alerts: []}
      - alertname: SynodComparisonOverdue
        eval_time: 1m
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations: {summary: "The members of a have not compared all their rows for too long. See the primary's log."}
  - name: a dispute pages unless a majority settles it
    interval: 15s
    input_series:
      - {series: 'synod_store_mismatch_position{cluster="outvoted", instance="db1"}', values: "21000000x8"}
      - {series: 'synod_store_disputed_position{cluster="outvoted", instance="db1"}', values: "21000000 0x7"}
      - {series: 'synod_store_mismatch_position{cluster="split", instance="db2"}', values: "21000000x8"}
      - {series: 'synod_store_disputed_position{cluster="split", instance="db2"}', values: "21000000x8"}
      - {series: 'synod_store_deadlocked_position{cluster="split", instance="db3"}', values: "21000000x8"}
    alert_rule_test:
      - alertname: SynodRecordDisputed
        eval_time: 90s
        exp_alerts:
          - exp_labels: {cluster: split, instance: db2, severity: page}
            exp_annotations: {summary: "db2 cannot apply the record at position 21000000, and no majority says who is wrong. `synod status` names the members on each side and the reason, and `synod dispute show 21000000` the ways on."}
      - alertname: SynodWritesStoppedByDispute
        eval_time: 90s
        exp_alerts:
          - exp_labels: {cluster: split, instance: db3, severity: page}
            exp_annotations: {summary: "db3 says that no majority can apply the record at position 21000000, so writes are refused. `synod status` names the members on each side and the reason, and `synod dispute show 21000000` the ways on."}
