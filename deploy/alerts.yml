# Prometheus rules. docs/troubleshooting.md says what to do when they fire.
# Every gateway reports on the whole cluster, so those series are taken together across instances.
# Scrape each cluster as a job of its own.

groups:
  - name: epochal
    rules:
      - alert: EpochalWatermarkStalled
        expr: min by (job) (epochal_watermark_age_seconds) > 5
        labels: {severity: page}
        annotations:
          summary: No write is being acknowledged. epochal_watermark_held_by names the replica sets at fault.

      - alert: EpochalUnavailable
        expr: max by (job) (epochal_available) == 0 or absent(epochal_available)
          or (max by (job) (last_over_time(epochal_available[1h])) unless max by (job) (epochal_available))
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The coordinator or a replica set has no majority serving, or no gateway answers.

      - alert: EpochalWritesBlocked
        expr: max by (job) (epochal_writes_blocked) == 1
        labels: {severity: page}
        annotations:
          summary: Writes are refused for want of disk space. Delete something, or add space or nodes.

      - alert: EpochalDiskFilling
        expr: min by (job, node) (epochal_disk_free_bytes / epochal_disk_reserve_bytes) < 1.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is nearing its disk's reserve, at which writes will be refused."

      - alert: EpochalNodeNotServing
        expr: max by (job, node, zone) (epochal_node_state{state="serving"}) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is not serving. One more fault outside zone {{ $labels.zone }} may stop writes."

      - alert: EpochalDamageFound
        expr: max by (job, node) (increase(epochal_node_damage_found[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has found a damaged file. It repairs itself, but its disk may be failing."

      - alert: EpochalShortOfMemory
        expr: max by (job, node) (epochal_node_short_of_memory) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has more data than memory, so its searches wait for the disk."

      - alert: EpochalGatewayCutOff
        expr: epochal_gateway_ready == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} reaches no majority of the coordinator."

      - alert: EpochalOverloaded
        expr: sum by (job) (rate(epochal_request_failures_total{status="429"}[5m])) > 0.01 * sum by (job) (rate(epochal_request_duration_seconds_count[5m]))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: More than one request in a hundred is refused.

      - alert: EpochalPinsPressOnSpace
        expr: max by (job, node, set) (epochal_store_pinned_bytes > 256 * 2^20 and epochal_store_pinned_bytes > 1.5 * epochal_store_segment_bytes)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Old pins fill {{ $labels.set }} on {{ $labels.node }}, and new ones will soon be refused."

      - alert: EpochalSnapshotsFail
        expr: sum by (job) (increase(epochal_snapshot_failures_total[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: A snapshot, a restore or a continuous backup has failed, or has found damage. The gateway's log says why.

      - alert: EpochalContinuousBackupLags
        expr: min by (job) (epochal_continuous_backup_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A continuous backup cannot restore the latest writes, and after ten minutes it has a gap. See its _continuous.

      - alert: EpochalFollowerLags
        expr: min by (job) (epochal_follower_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A follower is over a minute behind its source, or is still loading. Its _plugins/_replication/_all/_status says why.

      - alert: EpochalFenced
        expr: max by (job) (epochal_fenced) > 0
        labels: {severity: ticket}
        annotations:
          summary: A follower has taken this cluster's place. It takes no writes, and its answers grow old, so move its clients.
