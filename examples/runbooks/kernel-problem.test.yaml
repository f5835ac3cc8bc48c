# A node whose filesystem goes read-only is drained, and undrained after five healthy minutes.
policy: kernel-problem.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: []
  services: []
series:
  - {series: 'kubernetes_node_condition{node="h1",type="ReadonlyFilesystem"}', values: 0x4 1x4 0x19}
expect:
  - {at: 6m, actions: [], pages: []}
  - {at: 14m, actions: [drain_for_kernel h1], pages: []}
  - {at: 16m, actions: [drain_for_kernel h1, undrain_for_kernel h1], pages: []}
