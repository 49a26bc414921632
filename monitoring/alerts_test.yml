# Run with: promtool test rules alerts_test.yml
# Each series is normal for an hour, close to its threshold, and then has the fault.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'sharevault_cluster_fewest_shares', values: 12+0x59 11+0x38 NaN NaN 11+0x50}
      - {series: 'sharevault_cluster_fewest_shares{instance="isolated"}', values: 16+0x59 NaN+0x90}
    alert_rule_test:
      - {alertname: SharevaultSharesLow, eval_time: 59m}
      - alertname: SharevaultSharesLow
        eval_time: 62m
        exp_alerts: &sharesLow
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A secret may have fewer than 12 reachable shares; a read needs 8."}
      - alertname: SharevaultSharesLow
        eval_time: 100m
        exp_alerts: *sharesLow
  - interval: 1m
    input_series:
      - {series: 'sharevault_group_serving{site="a",group="0"}', values: 1+0x59 0+0x90}
    alert_rule_test:
      - {alertname: SharevaultGroupNotServing, eval_time: 59m}
      - alertname: SharevaultGroupNotServing
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, site: "a", group: "0"}
            exp_annotations: {summary: "Group 0 in a does not serve."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_group_undecodable_stripes{site="a",group="0"}', values: 0+0x59 5+0x90}
    alert_rule_test:
      - {alertname: SharevaultStripesUndecodable, eval_time: 59m}
      - alertname: SharevaultStripesUndecodable
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, site: "a", group: "0"}
            exp_annotations: {summary: "Group 0 in a has stripes beyond local repair."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_group_undecodable_stripes{site="a",group="0"}', values: 0+0x150}
      - {series: 'sharevault_group_undecodable_retained_stripes{site="a",group="0"}', values: 0+0x59 5+0x90}
    alert_rule_test:
      - {alertname: SharevaultStripesUndecodable, eval_time: 59m}
      - alertname: SharevaultStripesUndecodable
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, site: "a", group: "0"}
            exp_annotations: {summary: "Group 0 in a has stripes beyond local repair."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_group_needs_map_change{site="a",group="0"}', values: 0+0x59 1+0x90}
    alert_rule_test:
      - {alertname: SharevaultMapChangeNeeded, eval_time: 59m}
      - alertname: SharevaultMapChangeNeeded
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, site: "a", group: "0"}
            exp_annotations: {summary: "Group 0 in a reports stripes in a removed group, or another cluster map."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_group_items_awaiting_repair{site="a",group="0"}', values: 100+0x59 100+0x90}
      - {series: 'sharevault_node_rebuilt_items_total{site="a",group="0",rack="3"}', values: 0+10x59 600+0x90}
    alert_rule_test:
      - {alertname: SharevaultRepairStalled, eval_time: 59m}
      - alertname: SharevaultRepairStalled
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, site: "a", group: "0"}
            exp_annotations: {summary: "Group 0 in a has a backlog and rebuilds nothing."}
  - interval: 1m
    input_series:
      # The renewal after one death takes 20 minutes.
      - {series: 'sharevault_group_spare_margin{site="a",group="0"}', values: 1+0x19 NaN 0+0x19 1+0x18 0+0x90}
    alert_rule_test:
      - {alertname: SharevaultSparesExhausted, eval_time: 40m}
      - {alertname: SharevaultSparesExhausted, eval_time: 59m}
      - alertname: SharevaultSparesExhausted
        eval_time: 130m
        exp_alerts:
          - exp_labels: {severity: warning, site: "a", group: "0"}
            exp_annotations: {summary: "Group 0 in a has stripes without a spare; the next death may not be repaired."}
  - interval: 1m
    input_series:
      - {series: sharevault_cluster_accused_nodes, values: 0+0x9 1+0x30}
      # The only gateway restarts, and later stops.
      - {series: sharevault_cluster_nodes_without_worker, values: 0 40+0x2 0+0x9 40+0x30}
    alert_rule_test:
      - {alertname: SharevaultFalseEvidence, eval_time: 9m}
      - alertname: SharevaultFalseEvidence
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A node sent false evidence; the status page names it."}
      - {alertname: SharevaultNoWorker, eval_time: 3m}
      - alertname: SharevaultNoWorker
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "40 nodes reach no gateway, and so cannot clean up or return stripes."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_node_repair_between_sites_bytes_total{site="a",group="0",rack="3"}', values: 0+0x59 64+0x90}
    alert_rule_test:
      - {alertname: SharevaultRepairCrossedSites, eval_time: 59m}
      - alertname: SharevaultRepairCrossedSites
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, site: "a", group: "0", rack: "3"}
            exp_annotations: {summary: "Node 0/3 in a sent repair traffic to another site."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_node_digest_mismatches_total{site="a",group="0",rack="3"}', values: 0+0x59 1+0x90}
    alert_rule_test:
      - {alertname: SharevaultDigestMismatch, eval_time: 59m}
      - alertname: SharevaultDigestMismatch
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, site: "a", group: "0", rack: "3"}
            exp_annotations: {summary: "Node 0/3 in a discarded a wrong rebuilt item."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_group_handed_off_stripes{site="a",group="0"}', values: 1000-10x59 400+0x90}
    alert_rule_test:
      - {alertname: SharevaultHandoffNotReturning, eval_time: 59m}
      - alertname: SharevaultHandoffNotReturning
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, site: "a", group: "0"}
            exp_annotations: {summary: "Group 0 in a cannot return the stripes of another site."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_node_ready{site="a",group="0",rack="3"}', values: 1+0x59 0+0x90}
    alert_rule_test:
      - {alertname: SharevaultNodesNotReady, eval_time: 59m}
      - alertname: SharevaultNodesNotReady
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, site: "a"}
            exp_annotations: {summary: "Nodes in a are unreachable or not ready."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_node_start_timestamp_seconds{site="a",group="0",rack="3"}', values: 1+0x39 2+0x19 3+1x90}
    alert_rule_test:
      - {alertname: SharevaultNodeRestarting, eval_time: 59m}
      - alertname: SharevaultNodeRestarting
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, site: "a", group: "0", rack: "3"}
            exp_annotations: {summary: "Node 0/3 in a keeps restarting."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_node_file_system_available_bytes{site="a",group="0",rack="3"}', values: 16+0x59 14+0x90}
      - {series: 'sharevault_node_file_system_bytes{site="a",group="0",rack="3"}', values: 100+0x59 100+0x90}
    alert_rule_test:
      - {alertname: SharevaultDiskSpaceLow, eval_time: 59m}
      - alertname: SharevaultDiskSpaceLow
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, site: "a", group: "0", rack: "3"}
            exp_annotations: {summary: "Node 0/3 in a has less than 15% of its disk free."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_node_disk_full{site="a",group="0",rack="3"}', values: 0+0x59 1+0x90}
    alert_rule_test:
      - {alertname: SharevaultDiskFull, eval_time: 59m}
      - alertname: SharevaultDiskFull
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, site: "a", group: "0", rack: "3"}
            exp_annotations: {summary: "Node 0/3 in a refuses writes for lack of disk space."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_node_certificate_expiry_timestamp_seconds{site="a",group="0",rack="3"}', values: 1818000+0x59 1818000+0x90}
    alert_rule_test:
      - {alertname: SharevaultNodeCertificateExpiring, eval_time: 59m}
      - alertname: SharevaultNodeCertificateExpiring
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, site: "a"}
            exp_annotations: {summary: "Node certificates in a expire within 21 days."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_gateway_certificate_expiry_timestamp_seconds{instance="g:8200"}', values: 1818000+0x59 1818000+0x90}
    alert_rule_test:
      - {alertname: SharevaultGatewayCertificateExpiring, eval_time: 59m}
      - alertname: SharevaultGatewayCertificateExpiring
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "g:8200"}
            exp_annotations: {summary: "A certificate of gateway g:8200 expires within 21 days."}
  - interval: 1m
    input_series:
      - {series: 'up{job="sharevault-gateway",instance="g:8200"}', values: 1+0x59 1+0x90}
      - {series: 'sharevault_gateway_ready{instance="g:8200"}', values: 1+0x59 0+0x90}
    alert_rule_test:
      - {alertname: SharevaultGatewayDown, eval_time: 59m}
      - alertname: SharevaultGatewayDown
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, instance: "g:8200"}
            exp_annotations: {summary: "Gateway g:8200 is down or not ready."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_gateway_requests_total{instance="g:8200",outcome="success"}', values: 0+1000x59 60000+1000x90}
      - {series: 'sharevault_gateway_requests_total{instance="g:8200",outcome="unavailable"}', values: 0+5x59 300+20x90}
    alert_rule_test:
      - {alertname: SharevaultRequestsFailing, eval_time: 59m}
      - alertname: SharevaultRequestsFailing
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, instance: "g:8200"}
            exp_annotations: {summary: "Gateway g:8200 fails over 1% of its requests."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_gateway_request_duration_seconds_bucket{instance="g:8200",operation="read",le="0.2"}', values: 0+100x59 6000+50x90}
      - {series: 'sharevault_gateway_request_duration_seconds_bucket{instance="g:8200",operation="read",le="0.4"}', values: 0+100x59 6000+100x90}
      - {series: 'sharevault_gateway_request_duration_seconds_bucket{instance="g:8200",operation="read",le="+Inf"}', values: 0+100x59 6000+100x90}
    alert_rule_test:
      - {alertname: SharevaultReadsSlow, eval_time: 59m}
      - alertname: SharevaultReadsSlow
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "g:8200"}
            exp_annotations: {summary: "The read p99 of gateway g:8200 is above 0.25 s."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_gateway_request_duration_seconds_bucket{instance="g:8200",operation="write",le="0.8"}', values: 0+100x59 6000+50x90}
      - {series: 'sharevault_gateway_request_duration_seconds_bucket{instance="g:8200",operation="write",le="1.6"}', values: 0+100x59 6000+100x90}
      - {series: 'sharevault_gateway_request_duration_seconds_bucket{instance="g:8200",operation="write",le="+Inf"}', values: 0+100x59 6000+100x90}
    alert_rule_test:
      - {alertname: SharevaultWritesSlow, eval_time: 59m}
      - alertname: SharevaultWritesSlow
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "g:8200"}
            exp_annotations: {summary: "The write p99 of gateway g:8200 is above 1 s."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_monitor_poll_success', values: 1+0x59 0+0x90}
    alert_rule_test:
      - {alertname: SharevaultMonitorDown, eval_time: 59m}
      - alertname: SharevaultMonitorDown
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No monitor reports on the nodes, so their alerts cannot fire."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_collector_proved{collector="0"}', values: 1+0x59 0+0x90}
    alert_rule_test:
      - {alertname: SharevaultAuditNotProved, eval_time: 59m}
      - alertname: SharevaultAuditNotProved
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, collector: "0"}
            exp_annotations: {summary: "The audit of collector 0 fails, or has a violation or a gap."}
  - interval: 1m
    input_series:
      # The last gap is over a day old when the rounds start to fail.
      - {series: 'sharevault_collector_proved{collector="0"}', values: 0+0x1500}
      - {series: 'sharevault_collector_affected_timestamp_seconds{collector="0"}', values: 1+0x1500}
      - {series: 'sharevault_collector_round_failed{collector="0"}', values: 0+0x1459 1+0x40}
    alert_rule_test:
      - {alertname: SharevaultAuditNotProved, eval_time: 1455m}
      - alertname: SharevaultAuditNotProved
        eval_time: 1475m
        exp_alerts:
          - exp_labels: {severity: critical, collector: "0"}
            exp_annotations: {summary: "The audit of collector 0 fails, or has a violation or a gap."}
  - interval: 1m
    input_series:
      # Each scan makes the margin unknown.
      - {series: 'sharevault_group_spare_margin{site="a",group="0"}', values: 0+0x27 NaN NaN 0+0x27 NaN NaN 0+0x9 1+0x9}
    alert_rule_test:
      - alertname: SharevaultSparesExhausted
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, site: "a", group: "0"}
            exp_annotations: {summary: "Group 0 in a has stripes without a spare; the next death may not be repaired."}
      - {alertname: SharevaultSparesExhausted, eval_time: 72m}
  - interval: 1m
    input_series:
      - {series: 'sharevault_collector_audit_lag_seconds{collector="0"}', values: 60+0x59 60+60x90}
    alert_rule_test:
      - {alertname: SharevaultAuditBehind, eval_time: 59m}
      - alertname: SharevaultAuditBehind
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No collector has audited the logs up to 5 minutes ago."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_collector_up{collector="0"}', values: 1+0x59 0+0x90}
    alert_rule_test:
      - {alertname: SharevaultCollectorDown, eval_time: 59m}
      - alertname: SharevaultCollectorDown
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, collector: "0"}
            exp_annotations: {summary: "Collector 0 is unreachable."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_gateway_log_backlog_bytes{instance="g:8200"}', values: 0+0x59 1000+1000x90}
    alert_rule_test:
      - {alertname: SharevaultLogsNotShipped, eval_time: 59m}
      - alertname: SharevaultLogsNotShipped
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Message logs accumulate on nodes or gateways."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_cluster_readable_fraction{instance="a"}', values: 1+0x59 0.9+0x90}
      - {series: 'sharevault_cluster_readable_fraction{instance="b"}', values: 0+0x150}
    alert_rule_test:
      - {alertname: SharevaultReadsUnavailable, eval_time: 59m}
      - alertname: SharevaultReadsUnavailable
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The reachable nodes cannot read every secret."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_cluster_writable_fraction', values: 1+0x29 0 NaN 1+0x27 0.5+0x90}
    alert_rule_test:
      - {alertname: SharevaultWritesUnavailable, eval_time: 59m}
      - alertname: SharevaultWritesUnavailable
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The reachable nodes cannot put every key."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_node_sync_seconds{site="a",group="0",rack="3"}', values: 0.7+0x59 1+0x90}
    alert_rule_test:
      - {alertname: SharevaultDisksSlow, eval_time: 59m}
      - alertname: SharevaultDisksSlow
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, site: "a"}
            exp_annotations: {summary: "Nodes in a need over 0.8 s for a sync."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_map_server_up{server="2"}', values: 1+0x59 0+0x90}
    alert_rule_test:
      - {alertname: SharevaultMapServerDown, eval_time: 59m}
      - alertname: SharevaultMapServerDown
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, server: "2"}
            exp_annotations: {summary: "Map server 2 is unreachable or no voter."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_map_service_has_leader', values: 1+0x56 0+0x2 0+0x90}
    alert_rule_test:
      - {alertname: SharevaultMapServiceDown, eval_time: 59m}
      - alertname: SharevaultMapServiceDown
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The map service has no leader, so the cluster map cannot change."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_cluster_ranges_beyond_region_limit', values: 0+0x29 7+0x120}
      - {series: 'sharevault_cluster_has_ambiguous_names', values: 0+0x150}
    alert_rule_test:
      - {alertname: SharevaultRegionLimitExceeded, eval_time: 59m}
      - alertname: SharevaultRegionLimitExceeded
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The loss of one region may destroy secrets; the status page names the cause."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_certificate_renewal_timestamp_seconds{role="authority"}', values: 3600+0x150}
      - {series: 'sharevault_certificate_renewal_timestamp_seconds{role="collector"}', values: 3600+0x150}
      - {series: 'sharevault_certificate_renewal_timestamp_seconds{role="map-server"}', values: 3600+0x150}
      - {series: 'sharevault_certificate_renewal_timestamp_seconds{role="monitor"}', values: 3600+0x150}
      - {series: 'sharevault_certificate_renewal_timestamp_seconds{role="operator"}', values: 3600+0x150}
      - {series: 'sharevault_certificate_renewal_timestamp_seconds{role="client"}', values: 3600+0x150}
      - {series: 'sharevault_certificate_renewal_timestamp_seconds{role="node"}', values: 3600+0x150}
      - {series: 'sharevault_certificate_renewal_timestamp_seconds{role="gateway"}', values: 3600+0x150}
    alert_rule_test:
      - {alertname: SharevaultCertificateExpiring, eval_time: 59m}
      - alertname: SharevaultCertificateExpiring
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, role: "authority"}
            exp_annotations: {summary: "A certificate with the role authority is due for renewal; the status page names it."}
          - exp_labels: {severity: warning, role: "collector"}
            exp_annotations: {summary: "A certificate with the role collector is due for renewal; the status page names it."}
          - exp_labels: {severity: warning, role: "map-server"}
            exp_annotations: {summary: "A certificate with the role map-server is due for renewal; the status page names it."}
          - exp_labels: {severity: warning, role: "monitor"}
            exp_annotations: {summary: "A certificate with the role monitor is due for renewal; the status page names it."}
          - exp_labels: {severity: warning, role: "operator"}
            exp_annotations: {summary: "A certificate with the role operator is due for renewal; the status page names it."}
          - exp_labels: {severity: warning, role: "client"}
            exp_annotations: {summary: "A certificate with the role client is due for renewal; the status page names it."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_overexposed_wait_seconds', values: 21600+0x59 21660+60x90}
    alert_rule_test:
      - {alertname: SharevaultRetiredHolderRefreshBehind, eval_time: 59m}
      - alertname: SharevaultRetiredHolderRefreshBehind
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A secret with retired holders has awaited its refresh for over 6 h."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_max_retired_holders', values: 5+0x59 6+0x90}
    alert_rule_test:
      - {alertname: SharevaultSecretsNearExposure, eval_time: 59m}
      - alertname: SharevaultSecretsNearExposure
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A secret has 6 or more retired holders; the disks of 8 can give it."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_map_service_differs', values: 0+0x49 1+0x100}
    alert_rule_test:
      - {alertname: SharevaultMapServiceDiffers, eval_time: 59m}
      - alertname: SharevaultMapServiceDiffers
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The map service and the nodes have different cluster maps."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_gateway_token_requests_total{kind="role",name="busy",outcome="admitted"}', values: 0+1000x99 101900+2900x50}
      - {series: 'sharevault_gateway_token_requests_total{kind="token",name="quiet",outcome="admitted"}', values: 0+1x99 10100+1x50}
      - {series: 'sharevault_gateway_token_requests_total{kind="role",name="busy",outcome="address-denied"}', values: 0+0x99 1+0x50}
      - {series: 'sharevault_gateway_token_requests_total{kind="role",name="busy",outcome="right-denied"}', values: 0+19x99 2000+21x50}
    alert_rule_test:
      - {alertname: SharevaultTokenVolumeUnusual, eval_time: 99m}
      - alertname: SharevaultTokenVolumeUnusual
        eval_time: 103m
        exp_alerts:
          - exp_labels: {severity: warning, kind: token, name: quiet}
            exp_annotations: {summary: "The token quiet made over 3 times its last week's peak of requests."}
      - {alertname: SharevaultTokenUsedFromForeignAddress, eval_time: 99m}
      - alertname: SharevaultTokenUsedFromForeignAddress
        eval_time: 110m
        exp_alerts:
          - exp_labels: {severity: critical, kind: role, name: busy}
            exp_annotations: {summary: "A valid credential of the role busy came from outside its networks."}
      - {alertname: SharevaultTokenRefused, eval_time: 99m}
      - alertname: SharevaultTokenRefused
        eval_time: 110m
        exp_alerts:
          - exp_labels: {severity: warning, kind: role, name: busy, outcome: right-denied}
            exp_annotations: {summary: "Over 100 requests of the role busy were right-denied."}
  - interval: 1m
    input_series:
      # Increments start at 0, 15 and 30 minutes. Their host fails after an hour.
      - {series: 'sharevault_backup_start_timestamp_seconds{backup="increment"}', values: 0+0x19 900+0x14 1800+0x24}
      - {series: 'sharevault_backup_max_age_seconds{backup="increment"}', values: 3600+0x59}
    alert_rule_test:
      - {alertname: SharevaultBackupMissed, eval_time: 89m}
      - alertname: SharevaultBackupMissed
        eval_time: 92m
        exp_alerts:
          - exp_labels: {severity: critical, backup: increment}
            exp_annotations: {summary: "The latest complete run of the backup increment is too old."}
      - {alertname: SharevaultBackupUnreported, eval_time: 2h}
      - alertname: SharevaultBackupUnreported
        eval_time: 130m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No export has reported a backup."}
