# Example alert rules. docs/operations/monitoring.md says what to do about each.
# The aggregations merge the series of redundant monitors.
groups:
  - name: sharevault
    rules:
      - alert: SharevaultReadsUnavailable
        # ">= 0" drops the NaN of a monitor that reaches no node.
        expr: max(sharevault_cluster_readable_fraction >= 0) < 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The reachable nodes cannot read every secret."}
      - alert: SharevaultWritesUnavailable
        expr: max(sharevault_cluster_writable_fraction >= 0) < 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The reachable nodes cannot put every key."}
      - alert: SharevaultSharesLow
        # The bound is NaN while it is unknown. If no monitor knows it, the last known value counts.
        expr: >-
          (max(sharevault_cluster_fewest_shares >= 0)
          or max(last_over_time((sharevault_cluster_fewest_shares >= 0)[10m:1m]))) < 12
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "A secret may have fewer than 12 reachable shares; a read needs 8."}
      - alert: SharevaultGroupNotServing
        expr: max by (site, group) (sharevault_group_serving) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} in {{ $labels.site }} does not serve."}
      - alert: SharevaultStripesUndecodable
        expr: >-
          max by (site, group) (sharevault_group_undecodable_stripes) > 0
          or max by (site, group) (sharevault_group_undecodable_retained_stripes) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} in {{ $labels.site }} has stripes beyond local repair."}
      - alert: SharevaultMapChangeNeeded
        expr: max by (site, group) (sharevault_group_needs_map_change) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} in {{ $labels.site }} reports stripes in a removed group, or another cluster map."}
      - alert: SharevaultRepairStalled
        expr: >-
          max by (site, group) (min_over_time(sharevault_group_items_awaiting_repair[10m])) > 0
          unless sum by (site, group) (increase(sharevault_node_rebuilt_items_total[10m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} in {{ $labels.site }} has a backlog and rebuilds nothing."}
      - alert: SharevaultSparesExhausted
        # The margin is NaN during a scan, so the last known value counts.
        expr: max by (site, group) (last_over_time((sharevault_group_spare_margin >= 0)[30m:1m])) == 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} in {{ $labels.site }} has stripes without a spare; the next death may not be repaired."}
      - alert: SharevaultFalseEvidence
        expr: max(sharevault_cluster_accused_nodes) > 0
        labels: {severity: critical}
        annotations: {summary: "A node sent false evidence; the status page names it."}
      - alert: SharevaultNoWorker
        expr: min(sharevault_cluster_nodes_without_worker) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes reach no gateway, and so cannot clean up or return stripes."}
      - alert: SharevaultRepairCrossedSites
        expr: max by (site, group, rack) (sharevault_node_repair_between_sites_bytes_total) > 0
        labels: {severity: critical}
        annotations: {summary: "Node {{ $labels.group }}/{{ $labels.rack }} in {{ $labels.site }} sent repair traffic to another site."}
      - alert: SharevaultDigestMismatch
        expr: max by (site, group, rack) (increase(sharevault_node_digest_mismatches_total[1h])) > 0
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.group }}/{{ $labels.rack }} in {{ $labels.site }} discarded a wrong rebuilt item."}
      - alert: SharevaultHandoffNotReturning
        expr: >-
          max by (site, group) (min_over_time(sharevault_group_handed_off_stripes[10m])) > 0
          unless max by (site, group) (delta(sharevault_group_handed_off_stripes[10m])) < 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} in {{ $labels.site }} cannot return the stripes of another site."}
      - alert: SharevaultNodesNotReady
        expr: count by (site) (max by (site, group, rack) (sharevault_node_ready) == 0)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Nodes in {{ $labels.site }} are unreachable or not ready."}
      - alert: SharevaultNodeRestarting
        expr: max by (site, group, rack) (changes(sharevault_node_start_timestamp_seconds[30m])) > 3
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.group }}/{{ $labels.rack }} in {{ $labels.site }} keeps restarting."}
      - alert: SharevaultDiskSpaceLow
        expr: min by (site, group, rack) (sharevault_node_file_system_available_bytes / sharevault_node_file_system_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.group }}/{{ $labels.rack }} in {{ $labels.site }} has less than 15% of its disk free."}
      - alert: SharevaultDiskFull
        expr: max by (site, group, rack) (sharevault_node_disk_full) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Node {{ $labels.group }}/{{ $labels.rack }} in {{ $labels.site }} refuses writes for lack of disk space."}
      - alert: SharevaultNodeCertificateExpiring
        expr: count by (site) (min by (site, group, rack) (sharevault_node_certificate_expiry_timestamp_seconds) - time() < 21 * 86400)
        labels: {severity: warning}
        annotations: {summary: "Node certificates in {{ $labels.site }} expire within 21 days."}
      - alert: SharevaultGatewayCertificateExpiring
        expr: min by (instance) (sharevault_gateway_certificate_expiry_timestamp_seconds) - time() < 21 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate of gateway {{ $labels.instance }} expires within 21 days."}
      - alert: SharevaultGatewayDown
        expr: max by (instance) (up{job="sharevault-gateway"}) unless on (instance) sharevault_gateway_ready == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Gateway {{ $labels.instance }} is down or not ready."}
      - alert: SharevaultRequestsFailing
        expr: >-
          sum by (instance) (rate(sharevault_gateway_requests_total{outcome=~"unavailable|indeterminate|overloaded"}[5m]))
          / sum by (instance) (rate(sharevault_gateway_requests_total{outcome!~"abandoned|denied|invalid|unsupported|rate-limited"}[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Gateway {{ $labels.instance }} fails over 1% of its requests."}
      - record: name:sharevault_gateway_token_requests_total:increase5m
        expr: sum by (kind, name) (increase(sharevault_gateway_token_requests_total{outcome=~"admitted|rate-limited"}[5m]))
      - alert: SharevaultTokenVolumeUnusual
        expr: >-
          name:sharevault_gateway_token_requests_total:increase5m > 1000
          unless name:sharevault_gateway_token_requests_total:increase5m
          <= 3 * max_over_time(name:sharevault_gateway_token_requests_total:increase5m[7d] offset 1h)
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.kind }} {{ $labels.name }} made over 3 times its last week's peak of requests."}
      - alert: SharevaultTokenUsedFromForeignAddress
        expr: sum by (kind, name) (increase(sharevault_gateway_token_requests_total{outcome="address-denied"}[15m])) > 0
        labels: {severity: critical}
        annotations: {summary: "A valid credential of the {{ $labels.kind }} {{ $labels.name }} came from outside its networks."}
      - alert: SharevaultTokenRefused
        expr: >-
          sum by (kind, name, outcome)
          (increase(sharevault_gateway_token_requests_total{outcome=~"rate-limited|right-denied|expired"}[5m])) > 100
        labels: {severity: warning}
        annotations: {summary: "Over 100 requests of the {{ $labels.kind }} {{ $labels.name }} were {{ $labels.outcome }}."}
      - alert: SharevaultReadsSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(sharevault_gateway_request_duration_seconds_bucket{operation="read"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The read p99 of gateway {{ $labels.instance }} is above 0.25 s."}
      - alert: SharevaultWritesSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(sharevault_gateway_request_duration_seconds_bucket{operation="write"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The write p99 of gateway {{ $labels.instance }} is above 1 s."}
      - alert: SharevaultAuditNotProved
        expr: >-
          (max by (collector) (sharevault_collector_proved) == 0
          unless max by (collector) (sharevault_collector_affected_timestamp_seconds > 0) < time() - 86400)
          or max by (collector) (sharevault_collector_round_failed) == 1
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "The audit of collector {{ $labels.collector }} fails, or has a violation or a gap."}
      - alert: SharevaultAuditBehind
        expr: min(sharevault_collector_audit_lag_seconds) > 300 or absent(sharevault_collector_audit_lag_seconds)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "No collector has audited the logs up to 5 minutes ago."}
      - alert: SharevaultCollectorDown
        expr: max by (collector) (sharevault_collector_up) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Collector {{ $labels.collector }} is unreachable."}
      - alert: SharevaultLogsNotShipped
        expr: count(sharevault_node_log_backlog_bytes > 0 or sharevault_gateway_log_backlog_bytes > 0)
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Message logs accumulate on nodes or gateways."}
      - alert: SharevaultDisksSlow
        expr: count by (site) (max by (site, group, rack) (sharevault_node_sync_seconds) >= 0.8)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Nodes in {{ $labels.site }} need over 0.8 s for a sync."}
      - alert: SharevaultMapServerDown
        expr: max by (server) (sharevault_map_server_up) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Map server {{ $labels.server }} is unreachable or no voter."}
      - alert: SharevaultMapServiceDown
        expr: max(sharevault_map_service_has_leader) == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The map service has no leader, so the cluster map cannot change."}
      - alert: SharevaultMapServiceDiffers
        expr: max(sharevault_map_service_differs) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The map service and the nodes have different cluster maps."}
      - alert: SharevaultRegionLimitExceeded
        expr: max(sharevault_cluster_ranges_beyond_region_limit) > 0 or max(sharevault_cluster_has_ambiguous_names) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The loss of one region may destroy secrets; the status page names the cause."}
      - alert: SharevaultCertificateExpiring
        expr: min by (role) (last_over_time(sharevault_certificate_renewal_timestamp_seconds{role!~"node|gateway"}[10m])) < time()
        labels: {severity: warning}
        annotations: {summary: "A certificate with the role {{ $labels.role }} is due for renewal; the status page names it."}
      - alert: SharevaultRetiredHolderRefreshBehind
        expr: max(sharevault_overexposed_wait_seconds) > 6 * 3600
        labels: {severity: warning}
        annotations: {summary: "A secret with retired holders has awaited its refresh for over 6 h."}
      - alert: SharevaultSecretsNearExposure
        expr: max(sharevault_max_retired_holders) >= 6
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "A secret has 6 or more retired holders; the disks of 8 can give it."}
      - alert: SharevaultBackupMissed
        # The last values count for a day, so the loss of the exporting host does not end the alert.
        expr: >-
          time() - last_over_time(sharevault_backup_start_timestamp_seconds[1d])
          > last_over_time(sharevault_backup_max_age_seconds[1d])
        labels: {severity: critical}
        annotations: {summary: "The latest complete run of the backup {{ $labels.backup }} is too old."}
      - alert: SharevaultBackupUnreported
        expr: absent(sharevault_backup_start_timestamp_seconds)
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "No export has reported a backup."}
      - alert: SharevaultMonitorDown
        expr: absent(sharevault_monitor_poll_success == 1)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No monitor reports on the nodes, so their alerts cannot fire."}
