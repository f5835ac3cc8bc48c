# A drain does not end a deadlock, so the node is power-cycled. Once it is well, it is undrained.
policy: drain-and-power-cycle.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: []
  services: []
series:
  - {series: 'kubernetes_node_condition{node="h1",type="KernelDeadlock"}', values: 0x4 1x5 0x29}
expect:
  - {at: 6m, actions: [], pages: []}
  - {at: 7m, actions: [drain_for_reset h1], pages: []}
  - {at: 9m, actions: [drain_for_reset h1, power_cycle h1], pages: []}
  - {at: 35m, actions: [drain_for_reset h1, power_cycle h1, undrain_for_reset h1], pages: []}
