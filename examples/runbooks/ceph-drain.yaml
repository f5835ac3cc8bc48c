# Drain storage nodes with memory errors one at a time, and wait for Ceph to recover between them.
# Source: the metrics of Ceph's Prometheus module and of node_exporter. The remedy is this example's own.
# Needs: both in Prometheus, and Kubernetes as the actuator.
format: 1
signals:
  ceph: {of: site, metric: ceph_health_status}  # 0 is HEALTH_OK, 1 HEALTH_WARN and 2 HEALTH_ERR.
  corrupted_memory: {of: host, metric: node_memory_HardwareCorrupted_bytes}
conditions:
  ceph_unwell: {signal: ceph, fires: {above: 0.5}, clears: {below: 0.5}}
  memory_corrupted: {signal: corrupted_memory, fires: {above: 1}, clears: {below: 1}}
actions:
  drain_storage: {target: host, verb: drain_host, when: [{condition: memory_corrupted, is: firing}]}
  undrain_storage:
    {target: host, verb: undrain_host, undoes: drain_storage, when: [{condition: memory_corrupted, is: clear}]}
rules:
  # Moving a node's data can take hours, so a drain that waits pages only after a day.
  ceph_ok: {type: wait_for, actions: [drain_storage], condition: ceph_unwell, pages_after_s: 86400}
  storage_budget: {type: budget, action: drain_storage, per: site, share: 0.1, at_least: 2, page: true}
