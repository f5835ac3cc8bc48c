# The policy that `galewatch init --prometheus URL` starts from, with every action in shadow mode.
# It only queries, so Prometheus needs no change. A part whose metrics you lack does nothing.
# Kinds with `actuator: scripts` are for `galewatch runner`, and the others for Kubernetes.
# The symptoms follow node-mixin's and kubernetes-mixin's alerts. docs/cookbook.md explains each construct.
format: 1

signals:
  # From node_exporter
  disk_free:
    of: host
    query: node_filesystem_avail_bytes / (node_filesystem_size_bytes > 0) and node_filesystem_readonly == 0
  clock_offset: {of: host, query: abs(node_timex_offset_seconds)}
  raid_disks_missing:
    of: host
    query: node_md_disks_required - ignoring (state) node_md_disks{state="active"}
  unit_failed:  # Needs --collector.systemd.
    of: host
    query: node_systemd_unit_state{state="failed", name=~".+[.]service", type!="oneshot"}
  # From kube-state-metrics. Without `honor_labels`, `node` may be its own, and `exported_node` the one that it means.
  node_ready:  # It leaves out the nodes that someone has cordoned, or that are being removed.
    of: host
    query: >-
      max by (node) (label_replace(
      kube_node_status_condition{condition="Ready", status="true"},
      "node", "$1", "exported_node", "(.+)"))
      unless on (node) label_replace(
      kube_node_spec_unschedulable == 1 or kube_node_deletion_timestamp
      or kube_node_spec_taint{key=~"ToBeDeletedByClusterAutoscaler|karpenter.sh/disrupt(ed|ion)"},
      "node", "$1", "exported_node", "(.+)")
  kernel_problem:  # Needs node-problem-detector.
    of: host
    query: >-
      max by (node, condition) (label_replace(
      kube_node_status_condition{condition=~"KernelDeadlock|ReadonlyFilesystem", status="true"},
      "node", "$1", "exported_node", "(.+)"))

conditions:
  disk_full: {signal: disk_free, fires: {below: 0.03}, clears: {above: 0.1}, samples: 2}
  clock_skewed: {signal: clock_offset, fires: {above: 0.05}, for_s: 600, clears: {below: 0.05, for_s: 60}}
  unit_down: {signal: unit_failed, fires: {above: 0.5}, clears: {below: 0.5}}
  raid_degraded: {signal: raid_disks_missing, fires: {above: 0.5}, for_s: 900, clears: {below: 0.5}}
  kernel_broken: {signal: kernel_problem, fires: {above: 0.5}, clears: {below: 0.5, for_s: 300}}
  host_faulty: {any: [raid_degraded, kernel_broken]}
  node_down: {signal: node_ready, fires: {below: 0.5}, for_s: 300, clears: {above: 0.5, for_s: 60}}

actions:
  clean_disk:
    target: host
    when: [{condition: disk_full, is: firing}]
    params: {mount: {label: mountpoint}}
    actuator: scripts
    stays_in_service: true
    settles_s: 120
  restart_time_service:
    target: host
    when: [{condition: clock_skewed, is: firing}]
    actuator: scripts
    stays_in_service: true
    settles_s: 600
  restart_unit:
    target: host
    when: [{condition: unit_down, is: firing}]
    params: {unit: {label: name}}
    actuator: scripts
    stays_in_service: true
    settles_s: 120
  restart_kubelet:
    target: host
    when: [{condition: node_down, is: firing}]
    actuator: scripts
    settles_s: 300
  drain_host: {target: host, when: [{condition: host_faulty, is: firing}]}
  undrain_host: {target: host, undoes: drain_host, when: [{condition: host_faulty, is: clear}]}

rules:
  hold_down: {type: hold_down, seconds: 30}
  attempts: {type: rate, times: 3, per_s: 3600}
  storm: {type: brake, actions: [restart_kubelet], condition: node_down, min_healthy: 0.51}
  rack_storm: {type: brake, actions: [restart_kubelet], condition: node_down, min_healthy: 0.51, per: rack}
  fleet_budget: {type: budget, action: drain_host, per: site, share: 0.15, at_least: 1, page: true}
  last_host: {type: keep, action: drain_host, hosts: 1}
