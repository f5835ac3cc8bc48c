# A host wants a reboot from Saturday's midnight in Oslo, and gets it when the window opens at two.
policy: reboot-window.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: []
  services: []
start: 2024-01-06T00:00:00+01:00
series:
  - {series: 'node_reboot_required{instance="h1:9100"}', values: 1x122 0x29}
expect:
  - {at: 119m, actions: []}
  - {at: 121m, actions: [reboot h1], pages: []}
  - {at: 150m, actions: [reboot h1], pages: []}
