# Restart each of your own systemd units that has failed, up to twice an hour.
# Source: HostSystemdServiceCrashed (samber/awesome-prometheus-alerts).
# Needs: node_exporter with --collector.systemd, by remote write, and the runner.
format: 1
signals:
  unit_failed: {of: host, metric: node_systemd_unit_state, where: [state=failed, name=~app-.*]}
conditions:
  unit_down: {signal: unit_failed, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
  restart_unit:
    target: host
    when: [{condition: unit_down, is: firing}]
    params: {unit: {label: name}}
    actuator: scripts
    stays_in_service: true
    settles_s: 120
rules:
  restart_twice: {type: rate, actions: [restart_unit], times: 2, per_s: 3600, same_params: true}
