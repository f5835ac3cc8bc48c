# Drain a host while its DiskFailing alert fires.
format: 1

labels:
  signals: {DiskFailing: disk_alert, node_time_seconds: alive}

signals:
  disk_alert: {of: host}
  # Alertmanager also says "resolved" when a host dies, so an undrain waits for another sign of life.
  alive: {of: host}

# A firing alert that is not repeated for this long, as under a silence, is unknown, and a person is paged.
unknown_after_s: 300
resolved_for_s: 300

conditions:
  # The alerting rule has done the waiting, so one sample is enough.
  disk_failing: {signal: disk_alert, fires: {above: 0.5}, clears: {below: 0.5}, samples: 1}

actions:
  drain_host:
    target: host
    when: [{condition: disk_failing, is: firing}]
  undrain_host:
    target: host
    undoes: drain_host
    when: [{condition: disk_failing, is: clear}]

rules:
  hold_down: {type: hold_down, seconds: 30}
  rack_budget: {type: budget, action: drain_host, per: rack, share: 0.2, at_least: 1}
  fleet_budget: {type: budget, action: drain_host, per: site, share: 0.15, page: true}
  last_host: {type: keep, action: drain_host, hosts: 1}
  attempts: {type: rate, times: 3, per_s: 3600}
