# `page` means that payments are failing, or that one more fault would make them. The rest can wait for morning.
# docs/operating/incidents.md says what to do about each.
groups:
  - name: synod
    rules:
      - alert: SynodNoPrimary
        # Written with `unless`, so that it also fires when no store answers at all.
        expr: count by (cluster) (up{job="synod"}) unless max by (cluster) (synod_store_primary) == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.cluster }} takes no writes. Run `synod status`."

      - alert: SynodWritesHeldUp
        expr: max by (cluster) (synod_store_writes_held_seconds) >= 5
        labels: {severity: page}
        annotations:
          summary: "No commit has completed in {{ $labels.cluster }} for {{ $value }} s. `synod status` says why."

      - alert: SynodNoSuccessor
        expr: max by (cluster) (synod_store_lacks_successor) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "If the primary of {{ $labels.cluster }} fails, no member can take over at once. `synod status` says why."

      - alert: SynodTableUnreadable
        expr: synod_store_unreadable_tables > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has a table that cannot be read. `synod status` names it."

      - alert: SynodWaitsAfterReboot
        expr: max by (cluster) (synod_log_surveying) == 1 unless max by (cluster) (synod_store_primary) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            {{ $labels.cluster }} waits for a member after a reboot. Start it, or if no disk was restored,
            run `synod member vouch`, or `synod fleet vouch` for all clusters.

      - alert: SynodLogContradicted
        expr: synod_log_contradicted == 1
        labels: {severity: page}
        annotations:
          summary: "The log of {{ $labels.instance }} contradicts a peer's, so commits may have been lost. Run `synod status`."

      - alert: SynodNoVoteToSpare
        expr: sum by (cluster) (synod_log_voter) - 1 <= count by (cluster) (up{job="synod", process="log"} unless on (cluster, instance) last_over_time(synod_log_standby[1d]) == 1) / 2
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "One more failure stops writes in {{ $labels.cluster }}."

      - alert: SynodCommitsSlow
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(synod_store_commit_seconds_bucket[1m]))) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The slowest 1% of commits in {{ $labels.cluster }} take over 50 ms."

      - alert: SynodDiskFilling
        expr: synod_disk_free_bytes / synod_disk_size_bytes < 0.15
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk left, and writes stop when it is full."

      - alert: SynodWritesThrottled
        expr: sum by (cluster) (rate(synod_store_throttled_seconds_total[1m])) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.cluster }} is slowing writes for a disk that is nearly full. `synod status` says which."

      - alert: SynodWritesRefused
        expr: min by (cluster) (synod_store_write_headroom_bytes) == 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.cluster }} refuses writes until a full disk has room. `synod status` says which."

      - alert: SynodProcessDown
        expr: up{job="synod"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.process }} process at {{ $labels.instance }} does not answer."

      - alert: SynodReplicaBehind
        expr: synod_store_lag_seconds > 10 or synod_store_recovering == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not ready to take over. `synod status` shows the time left."

      - alert: SynodFrequentFailovers
        expr: sum by (cluster) (increase(synod_store_promotions_total[30m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cluster }} keeps changing its primary. Its lease may be too short."

      - alert: SynodMemberSick
        # A member that has handed over is named for at least 20 lease periods, so this cannot wait long.
        expr: max by (cluster, peer) (synod_log_peer_sick) == 1
        for: 10s
        labels: {severity: ticket}
        annotations:
          summary: "Member {{ $labels.peer }} of {{ $labels.cluster }} is much slower than its peers. `synod status` says why."

      - alert: SynodClockWrong
        expr: max by (cluster, peer) (synod_log_peer_clock_error_seconds) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of member {{ $labels.peer }} of {{ $labels.cluster }} is {{ $value }} s from the others."

      - alert: SynodFsyncSlow
        expr: histogram_quantile(0.99, rate(synod_log_fsync_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The log's disk at {{ $labels.instance }} takes over 20 ms for 1% of its syncs."

      - alert: SynodWritesStoppedByDispute
        expr: synod_store_deadlocked_position > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: >-
            {{ $labels.instance }} says that no majority can apply the record at position {{ $value | printf "%.0f" }}, so
            writes are refused. `synod status` names the members on each side and the reason, and
            `synod dispute show {{ $value | printf "%.0f" }}` the ways on.

      - alert: SynodRecordDisputed
        expr: synod_store_mismatch_position > 0 and synod_store_disputed_position > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            {{ $labels.instance }} cannot apply the record at position {{ $value | printf "%.0f" }}, and no majority says
            who is wrong. `synod status` names the members on each side and the reason, and
            `synod dispute show {{ $value | printf "%.0f" }}` the ways on.

      - alert: SynodDamageFound
        expr: synod_store_damage_total > 0 or synod_log_damage_total > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found damaged data and repaired it from a peer. Suspect its disk."

      - alert: SynodMembersDiffer
        expr: max by (cluster) (synod_store_differences) > 0
        labels: {severity: page}
        annotations:
          summary: "Members of {{ $labels.cluster }} hold different rows. See \"Stores that differ\" in the runbook."

      - alert: SynodRowsKept
        # A small member is rebuilt between two scrapes, and then this alone tells of the difference.
        expr: synod_store_kept_folders > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has set rows aside that its peers or the log contradict. `synod status` says where."

      - alert: SynodComparisonOverdue
        expr: >-
          synod_store_comparison_age_seconds > 2 * synod_store_comparison_interval_seconds + 3600
          and synod_store_comparison_interval_seconds > 0 and synod_store_primary == 1
        labels: {severity: ticket}
        annotations:
          summary: "The members of {{ $labels.cluster }} have not compared all their rows for too long. See the primary's log."

      - alert: SynodSessionMemoryShort
        expr: increase(synod_sql_memory_refusals_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses large statements for want of memory. See SHOW PROCESSLIST."

      - alert: SynodLoginsDenied
        expr: increase(synod_sql_denied_logins_total[10m]) > 100
        labels: {severity: ticket}
        annotations:
          summary: "Someone keeps giving {{ $labels.instance }} wrong passwords. Its log says for which user."

      - alert: SynodStatementPanicked
        expr: synod_sql_panics_total > 0
        labels: {severity: ticket}
        annotations:
          summary: "A statement met a bug on {{ $labels.instance }}, and its session was closed. See the store's log."

      - alert: SynodSettingChanged
        expr: increase(synod_mariadb_restored_settings_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Somebody set an unsafe global variable on {{ $labels.instance }}. It was put back; run `synod verify`."

      - alert: SynodSessionEvicted
        expr: increase(synod_mariadb_evicted_sessions_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A table lock held up the log on {{ $labels.instance }}, and sessions were closed. The store's log names them."

      - alert: SynodBinlogReaderStranded
        expr: increase(synod_binlog_stranded_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A reader of {{ $labels.instance }} cannot go on from its position. Its log says why; see docs/using/binlog.md."

      - alert: SynodArchiveBehind
        expr: synod_archive_lag_seconds > 300 and synod_log_leader == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The log of {{ $labels.cluster }} has not been archived for five minutes. See \"A lagging archive\" in the runbook."

      - alert: SynodArchiveGap
        expr: synod_archive_gaps > 0 and synod_log_leader == 1
        labels: {severity: page}
        annotations:
          summary: "The archive of {{ $labels.cluster }} has a gap, and nothing after it can be restored. Run `synod backup create`."

      - alert: SynodBackupOld
        expr: time() - max by (cluster) (synod_backup_timestamp_seconds and synod_archives > 0) > 36 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "An archive of {{ $labels.cluster }} has no backup from the last 36 hours. Run `synod backup create`."

      - alert: SynodCertificateExpiring
        expr: synod_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Run `synod cert renew`."

      - alert: SynodCertificateAboutToExpire
        expr: synod_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: {severity: page}
        annotations:
          summary: "Within 3 days {{ $labels.instance }} will be unable to connect. Run `synod cert renew`."

      - alert: SynodHandshakeFlood
        expr: rate(synod_handshakes_shed_total{callers="strangers"}[5m]) > 0 or rate(synod_flood_blocks_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Callers without a key of the cluster are flooding {{ $labels.instance }}."
