# Delete rotated logs from a mount that is nearly full, and page if that did not help.
# Source: StackStorm's diskspace_remediation (StackStorm/st2_demos), on the alert HostOutOfDiskSpace
# (samber/awesome-prometheus-alerts).
# Needs: node_exporter, by query, and the runner.
format: 1
signals:
  disk_free:
    of: host
    query: node_filesystem_avail_bytes / node_filesystem_size_bytes and node_filesystem_readonly == 0
conditions:
  disk_full: {signal: disk_free, fires: {below: 0.1}, for_s: 120, clears: {above: 0.1, for_s: 30}}
actions:
  clean_disk:
    target: host
    when: [{condition: disk_full, is: firing}]
    params: {mount: {label: mountpoint}}
    actuator: scripts
    stays_in_service: true
    settles_s: 120
rules:
  clean_once: {type: rate, actions: [clean_disk], times: 1, per_s: 3600, same_params: true}
