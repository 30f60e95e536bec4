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
      - alert: DepotReplicaFailed
        expr: depot_replicas{phase="failed"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or failing."
      - alert: DepotDiskFilling
        expr: depot_disk_free_bytes < 5e9 or predict_linear(depot_disk_free_bytes[6h], 86400) < 0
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
