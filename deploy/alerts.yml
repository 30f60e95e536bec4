# Example rules for Prometheus. They expect every node to be scraped under the job name "depot".
groups:
  - name: depot
    rules:
      - alert: DepotNodeDown
        expr: up{job="depot"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Restart no other node until it is back or replaced."
      - alert: DepotNodeNotReady
        expr: depot_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up. Its /readyz says why."
      - alert: DepotGroupWithoutLeader
        expr: max(last_over_time(depot_groups[1h])) - (sum(depot_replicas{phase="leading"}) or vector(0)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups have no leader, so batches or plans are refused. 'depot status' names them."
      - alert: DepotDegraded
        # Only the catalog's leader exports the status, and it may change.
        expr: max(last_over_time(depot_status_state{state=~"degraded|unavailable"}[2m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has been degraded or unavailable for 15 minutes. 'depot status' lists the problems."
      - alert: DepotCopiesMissing
        expr: max(last_over_time(depot_status_missing_copies[2m])) > 0
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} copies have not been replaced for an hour. 'depot status' says why."
      - alert: DepotDataLost
        expr: max(depot_status_partitions_with_losses + depot_status_lost_plans) > 0
        labels: {severity: critical}
        annotations:
          summary: "Partitions have lost changes, or plans have no copy left. 'depot status' says what to do."
      - alert: DepotLoadLeftOpen
        expr: max(last_over_time(depot_status_open_loads[2m])) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Some load has been open for six hours, so plans may cover part of a file. See 'depot loads'."
      - alert: DepotReplicaFailed
        expr: depot_replicas{phase="failed"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or failing."
      - alert: DepotDiskFilling
        # Require six hours of history: a trend from a new node's first batches gives false alarms.
        expr: depot_disk_free_bytes < 5e9 or (predict_linear(depot_disk_free_bytes[6h], 86400) < 0 and depot_disk_free_bytes offset 6h)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a day."
      - alert: DepotFollowerLagging
        expr: depot_follower_lag_entries > 1000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A follower of {{ $labels.instance }} is far behind. 'depot status' names it."
      - alert: DepotHeapNearlyFull
        expr: min_over_time(depot_heap_used_bytes[10m]) / depot_heap_limit_bytes > 0.85
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs a larger -Xmx in DEPOT_JAVA_OPTIONS."
      - alert: DepotRequestsFailing
        expr: sum by (route) (rate(depot_http_requests_total{route=~"/v1/.*",status=~"5.."}[5m])) / sum by (route) (rate(depot_http_requests_total[5m])) > 0.05
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Over 5% of the requests for {{ $labels.route }} fail."
      - alert: DepotNightlyPlanLate
        # Allow the question's seconds, and a little more.
        expr: max(depot_nightly_overdue_seconds) > 1800
        labels: {severity: critical}
        annotations:
          summary: "The nightly plan is half an hour overdue. The planners' logs say why."
      - alert: DepotBackupsFailing
        expr: max(depot_backups_failing) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "The scheduled backups have stopped. 'depot backups list' says why."
      - alert: DepotCertificateExpiring
        expr: depot_tls_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. See 'depot certs --renew'."
      - alert: DepotAuthorityExpiring
        # 'depot certs' issues nothing that outlasts its CA.
        expr: min(depot_tls_ca_expiry_timestamp_seconds) - time() < 400 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The cluster's CA expires within 400 days. docs/operate/tls.md says how to change to a new one."
      - alert: DepotTlsFilesUnfit
        expr: depot_tls_files_ok == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} could not start again with the TLS files on its disk. Its log says why."
