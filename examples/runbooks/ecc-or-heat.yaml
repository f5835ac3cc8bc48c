# Drain a host with uncorrectable memory errors, or with a part that has been over 75 degrees for five minutes.
# Source: HostEdacUncorrectableErrorsDetected and HostPhysicalComponentTooHot (samber/awesome-prometheus-alerts).
# Needs: node_exporter, by query, and the Kubernetes actuator.
format: 1
signals:
  ecc_errors: {of: host, query: node_edac_uncorrectable_errors_total}  # It stays above 0 until a reboot.
  celsius:  # AMD's Tctl is a fan control value, which reads high.
    of: host
    query: node_hwmon_temp_celsius unless ignoring (label) node_hwmon_sensor_label{label=~"(?i)tctl"}
conditions:
  memory_bad: {signal: ecc_errors, fires: {above: 0.5}, clears: {below: 0.5}}
  too_hot: {signal: celsius, fires: {above: 75}, clears: {below: 65}, for_s: 300}
  hardware_bad: {any: [memory_bad, too_hot]}
actions:
  drain_for_hardware: {target: host, verb: drain_host, when: [{condition: hardware_bad, is: firing}]}
  undrain_for_hardware:
    {target: host, verb: undrain_host, undoes: drain_for_hardware, when: [{condition: hardware_bad, is: clear}]}
rules:
  hardware_budget: {type: budget, action: drain_for_hardware, per: site, share: 0.1, at_least: 1, page: true}
  hardware_keep: {type: keep, action: drain_for_hardware, hosts: 1}
