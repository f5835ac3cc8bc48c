# A network card drops 2% of its packets for over an hour.
policy: nic-errors.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: []
  services: []
series:
  - {series: 'node_network_receive_errs_total{instance="h1:9100",device="eth0"}', values: 0+20x69}
  - {series: 'node_network_receive_packets_total{instance="h1:9100",device="eth0"}', values: 0+1000x69}
expect:
  - {at: 55m, actions: [], pages: []}
  - {at: 65m, actions: [drain_for_nic h1], pages: []}
