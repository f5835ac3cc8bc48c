# Restarting the kubelet fails, so the node is evacuated.
policy: restart-then-drain.yaml
inventory:
  hosts:
    - {id: h1, rack: r1}
    - {id: h2, rack: r1}
    - {id: h3, rack: r1}
  tenants: []
  services: []
results: {restart_kubelet: failed}
series:
  - {series: 'kubernetes_node_condition{node="h1",type="Ready"}', values: 1x4 0x19}
  - {series: 'kubernetes_node_condition{node="h2",type="Ready"}', values: 1x24}
  - {series: 'kubernetes_node_condition{node="h3",type="Ready"}', values: 1x24}
expect:
  - {at: 9m, actions: [], pages: []}
  - {at: 10m, actions: [restart_kubelet h1]}
  - {at: 20m, actions: [restart_kubelet h1, evacuate h1]}
