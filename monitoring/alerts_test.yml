# Run with: promtool test rules alerts_test.yml
# Each series is normal for an hour, close to its threshold, and then has the fault.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'sharevault_cluster_fewest_shares', values: 12+0x59 11+0x90}
    alert_rule_test:
      - {alertname: SharevaultSharesLow, eval_time: 59m}
      - alertname: SharevaultSharesLow
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A secret may have fewer than 12 reachable shares; a read needs 8."}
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
            exp_annotations: {summary: "The audit of collector 0 has a violation or a gap."}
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
      - {series: 'sharevault_gateway_file_system_bytes{instance="g:8200",log="access"}', values: 100000+0x150}
      - {series: 'sharevault_gateway_file_system_available_bytes{instance="g:8200",log="access"}', values: 90000+0x59 90000-100x90}
      - {series: 'sharevault_gateway_file_system_bytes{instance="g:8200",log="message"}', values: 100+0x150}
      - {series: 'sharevault_gateway_file_system_available_bytes{instance="g:8200",log="message"}', values: 16+0x59 14+0x90}
    alert_rule_test:
      - {alertname: SharevaultGatewayDiskSpaceLow, eval_time: 59m}
      - alertname: SharevaultGatewayDiskSpaceLow
        eval_time: 130m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "g:8200", log: access}
            exp_annotations: {summary: "The disk of the access log of gateway g:8200 is over 85% full, or fills within a day."}
          - exp_labels: {severity: warning, instance: "g:8200", log: message}
            exp_annotations: {summary: "The disk of the message log of gateway g:8200 is over 85% full, or fills within a day."}
  - interval: 1m
    input_series:
      # A quiet token reads 10,000 secrets within a minute. A busy one is rotated, and doubles its rate.
      - {series: 'sharevault_gateway_token_requests_total{instance="g:8200",name="quiet",accessor="1"}', values: 0+60x99 16000+60x50}
      - {series: 'sharevault_gateway_token_limited_total{instance="g:8200",name="quiet",accessor="1"}', values: 0+0x150}
      - {series: 'sharevault_gateway_token_requests_total{instance="g:8200",name="busy",accessor="2"}', values: 0+120000x79 9480000+0x70}
      - {series: 'sharevault_gateway_token_limited_total{instance="g:8200",name="busy",accessor="2"}', values: 0+0x150}
      - {series: 'sharevault_gateway_token_requests_total{instance="g:8200",name="busy",accessor="3"}', values: 0+0x79 240000+240000x70}
      - {series: 'sharevault_gateway_token_limited_total{instance="g:8200",name="busy",accessor="3"}', values: 0+0x150}
    alert_rule_test:
      - {alertname: SharevaultTokenVolumeUnusual, eval_time: 99m}
      - alertname: SharevaultTokenVolumeUnusual
        eval_time: 101m
        exp_alerts:
          - exp_labels: {severity: critical, name: quiet}
            exp_annotations: {summary: "Token quiet made over 3 times its last week's peak of requests in 5 minutes."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_gateway_token_limited_total{instance="g:8200",name="a",accessor="1"}', values: 0+19x59 2000+1000x90}
    alert_rule_test:
      - {alertname: SharevaultTokenRateLimited, eval_time: 59m}
      - alertname: SharevaultTokenRateLimited
        eval_time: 61m
        exp_alerts:
          - exp_labels: {severity: warning, name: a, accessor: "1"}
            exp_annotations: {summary: "Token a (1) exceeds its rate limit."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_gateway_token_denied_total{instance="g:8200",name="a",accessor="1"}', values: 0+1x59 100+10x90}
    alert_rule_test:
      - {alertname: SharevaultTokenDenied, eval_time: 59m}
      - alertname: SharevaultTokenDenied
        eval_time: 61m
        exp_alerts:
          - exp_labels: {severity: warning, name: a, accessor: "1"}
            exp_annotations: {summary: "Token a (1) has expired, or requests paths beyond its rights."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_gateway_requests_total{instance="g:8200",operation="read",outcome="denied"}', values: 0+19x59 2000+100x90}
    alert_rule_test:
      - {alertname: SharevaultRequestsDenied, eval_time: 59m}
      - alertname: SharevaultRequestsDenied
        eval_time: 61m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "g:8200"}
            exp_annotations: {summary: "Gateway g:8200 denied over 100 requests in 5 minutes."}
  - interval: 1m
    input_series:
      # The last fifth of a day starts at 60m.
      - {series: 'sharevault_gateway_token_created_timestamp_seconds{instance="g:8200",name="alone",accessor="1"}', values: -65520+0x150}
      - {series: 'sharevault_gateway_token_expiry_timestamp_seconds{instance="g:8200",name="alone",accessor="1"}', values: 20880+0x150}
      - {series: 'sharevault_gateway_token_requests_total{instance="g:8200",name="alone",accessor="1"}', values: 0+0x150}
      - {series: 'sharevault_gateway_token_created_timestamp_seconds{instance="g:8200",name="rotated",accessor="2"}', values: -65520+0x150}
      - {series: 'sharevault_gateway_token_expiry_timestamp_seconds{instance="g:8200",name="rotated",accessor="2"}', values: 20880+0x150}
      - {series: 'sharevault_gateway_token_requests_total{instance="g:8200",name="rotated",accessor="2"}', values: 0+0x150}
      - {series: 'sharevault_gateway_token_created_timestamp_seconds{instance="g:8200",name="rotated",accessor="3"}', values: 0+0x150}
      - {series: 'sharevault_gateway_token_expiry_timestamp_seconds{instance="g:8200",name="rotated",accessor="3"}', values: 86400+0x150}
      - {series: 'sharevault_gateway_token_requests_total{instance="g:8200",name="rotated",accessor="3"}', values: 0+1x150}
      - {series: 'sharevault_gateway_token_created_timestamp_seconds{instance="g:8200",name="undeployed",accessor="4"}', values: -65520+0x150}
      - {series: 'sharevault_gateway_token_expiry_timestamp_seconds{instance="g:8200",name="undeployed",accessor="4"}', values: 20880+0x150}
      - {series: 'sharevault_gateway_token_requests_total{instance="g:8200",name="undeployed",accessor="4"}', values: 0+1x150}
      - {series: 'sharevault_gateway_token_created_timestamp_seconds{instance="g:8200",name="undeployed",accessor="5"}', values: 0+0x150}
      - {series: 'sharevault_gateway_token_expiry_timestamp_seconds{instance="g:8200",name="undeployed",accessor="5"}', values: 86400+0x150}
      - {series: 'sharevault_gateway_token_requests_total{instance="g:8200",name="undeployed",accessor="5"}', values: 0+0x150}
      - {series: 'sharevault_gateway_token_created_timestamp_seconds{instance="g:8200",name="brief",accessor="6"}', values: 0+0x150}
      - {series: 'sharevault_gateway_token_expiry_timestamp_seconds{instance="g:8200",name="brief",accessor="6"}', values: 6300+0x150}
      - {series: 'sharevault_gateway_token_requests_total{instance="g:8200",name="brief",accessor="6"}', values: 0+1x150}
    alert_rule_test:
      - {alertname: SharevaultTokenExpiring, eval_time: 59m}
      - alertname: SharevaultTokenExpiring
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, name: alone, accessor: "1"}
            exp_annotations: {summary: "Token alone (1) expires soon."}
          - exp_labels: {severity: warning, name: undeployed, accessor: "4"}
            exp_annotations: {summary: "Token undeployed (4) expires soon."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_cluster_readable_fraction', values: 1+0x59 0.999+0x90}
    alert_rule_test:
      - {alertname: SharevaultKeysUnreadable, eval_time: 59m}
      - alertname: SharevaultKeysUnreadable
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Reads fail for some keys; the status page has the next step."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_cluster_writable_fraction', values: 1+0x59 0.999+0x90}
    alert_rule_test:
      - {alertname: SharevaultKeysUnwritable, eval_time: 59m}
      - alertname: SharevaultKeysUnwritable
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Puts fail for some keys; the status page has the next step."}
  - interval: 1m
    input_series:
      - {series: 'sharevault_monitor_certificate_expiry_timestamp_seconds{instance="m:8202"}', values: 1818000+0x150}
    alert_rule_test:
      - {alertname: SharevaultMonitorCertificateExpiring, eval_time: 59m}
      - alertname: SharevaultMonitorCertificateExpiring
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "m:8202"}
            exp_annotations: {summary: "The certificate of monitor m:8202 expires within 21 days."}
  # Site a always has a node down, but each for only 3 hours. The node of site c is new.
  - interval: 1m
    input_series:
      - {series: 'sharevault_node_up{site="a",group="0",rack="0"}', values: 1+0x9 0+0x179 1+0x200}
      - {series: 'sharevault_node_up{site="a",group="0",rack="1"}', values: 1+0x179 0+0x179 1+0x30}
      - {series: 'sharevault_node_up{site="b",group="1",rack="0"}', values: 1+0x59 0+0x299 1+0x30}
      - {series: 'sharevault_node_up{site="c",group="2",rack="0"}', values: _x200 0+0x190}
    alert_rule_test:
      - {alertname: SharevaultReplacementOverdue, eval_time: 297m}
      - alertname: SharevaultReplacementOverdue
        eval_time: 302m
        exp_alerts:
          - exp_labels: {severity: critical, site: "b"}
            exp_annotations: {summary: "Nodes in b have been down for 4 hours, the deadline of a replacement."}
      - {alertname: SharevaultReplacementOverdue, eval_time: 362m}
  - interval: 1m
    input_series:
      - {series: 'sharevault_node_up{site="a",group="0",rack="0"}', values: 0+0x150}
      - {series: 'sharevault_node_up{site="a",group="0",rack="1"}', values: 0+0x150}
      - {series: 'sharevault_node_up{site="a",group="0",rack="2"}', values: 1+0x59 0+0x90}
      - {series: 'sharevault_node_up{site="a",group="1",rack="2"}', values: 0+0x150}
    alert_rule_test:
      - {alertname: SharevaultGroupAtQuorumLimit, eval_time: 59m}
      - alertname: SharevaultGroupAtQuorumLimit
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, site: "a", group: "0"}
            exp_annotations: {summary: "Group 0 in a loses its quorum with the next death."}
  - interval: 1m
    input_series:
      - series: 'sharevault_server_certificate_expiry_timestamp_seconds{role="collector",address="c:8220"}'
        values: 1818000+0x150
    alert_rule_test:
      - {alertname: SharevaultServerCertificateExpiring, eval_time: 59m}
      - alertname: SharevaultServerCertificateExpiring
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, role: collector, address: "c:8220"}
            exp_annotations: {summary: "The certificate of collector c:8220 expires within 21 days."}
