# One worker of three is down for five minutes, and is fenced.
policy: fence-node.yaml
inventory:
  hosts:
    - {id: h1, rack: r1, labels: {role: worker}}
    - {id: h2, rack: r1, labels: {role: worker}}
    - {id: h3, rack: r1, labels: {role: worker}}
  tenants: []
  services: []
series:
  - {series: 'kubernetes_node_condition{node="h1",type="Ready"}', values: 1x4 0x7 1x29}
  - {series: 'kubernetes_node_condition{node="h2",type="Ready"}', values: 1x42}
  - {series: 'kubernetes_node_condition{node="h3",type="Ready"}', values: 1x42}
expect:
  - {at: 9m, actions: [], pages: []}
  - {at: 11m, actions: [fence h1], pages: []}
  - {at: 40m, actions: [fence h1], pages: []}
