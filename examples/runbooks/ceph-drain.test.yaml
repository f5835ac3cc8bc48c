# Two nodes fail. The second is drained only once Ceph has recovered from losing the first.
policy: ceph-drain.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r2}, {id: h3, rack: r3}]
  tenants: []
  services: []
series:
  - {series: 'node_memory_HardwareCorrupted_bytes{instance="h1:9100"}', values: 0x4 4096x35}
  - {series: 'node_memory_HardwareCorrupted_bytes{instance="h2:9100"}', values: 0x5 4096x34}
  - {series: 'ceph_health_status{instance="mgr:9283"}', values: 0x7 1x19 0x12}
expect:
  - {at: 6m, actions: [], pages: []}
  - {at: 7m, actions: [drain_storage h1], pages: []}
  - {at: 29m, actions: [drain_storage h1], pages: []}
  - {at: 30m, actions: [drain_storage h1, drain_storage h2], pages: []}
