# Prometheus rules for one cluster, scraped as the job "galewatch". Every machine reports the cluster-wide
# series, so the rules take their maximum, over the machines that are ready where a stale one could mislead.
groups:
  - name: galewatch
    rules:
      - alert: GalewatchCannotDecide
        expr: sum(galewatch_ready{job="galewatch"}) == 0 or absent(galewatch_ready{job="galewatch"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No machine is ready, so nothing is being remediated. Run `galewatch status`.
      - alert: GalewatchMachineNotReady
        expr: galewatch_ready{job="galewatch"} == 0 or up{job="galewatch"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or behind. The cluster needs three of its five log machines."
      - alert: GalewatchTrouble
        expr: galewatch_troubles{job="galewatch"} > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has a trouble, such as a full disk. `galewatch status` names it."
      - alert: GalewatchDiskFilling
        expr: predict_linear(galewatch_disk_free_bytes{job="galewatch"}[1h], 86400) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day. Add room, or an archive."
      - alert: GalewatchOutcomeUnknown
        expr: max(galewatch_unfinished_actions{state="unknown"} and on (instance) galewatch_ready == 1) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: An action may or may not have run. Look at its target, then run `galewatch resolve`.
      - alert: GalewatchPagesUndelivered
        expr: max(galewatch_undelivered_pages and on (instance) galewatch_ready == 1) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Galewatch cannot reach its pager. `galewatch status` lists the pages.
      - alert: GalewatchLeftStopped
        expr: max(galewatch_stopped and on (instance) galewatch_ready == 1) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: All actions have been stopped for an hour. `galewatch resume` lifts that.
      - alert: GalewatchEscalating
        expr: max(sum by (instance) (increase(galewatch_decisions_total{outcome="escalated"}[10m]))) > 5
        labels: {severity: ticket}
        annotations:
          summary: The replicas often fail to agree in time. See `galewatch decisions`.
      - alert: GalewatchRefusingRequests
        expr: >
          sum(rate(galewatch_http_request_seconds_count{status=~"5.."}[5m]))
          / sum(rate(galewatch_http_request_seconds_count[5m])) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Over 5% of requests are turned away, through overload or a lost quorum.
      - alert: GalewatchNoEvidence
        expr: sum(rate(galewatch_events_stored_total[5m])) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No events are arriving, so Galewatch is blind.
      - alert: GalewatchLeaderFlapping
        expr: max(changes(galewatch_term[15m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: The log keeps changing leader. Look for a slow disk or a lossy network.
