# A host thrashes from the tenth minute, and its reboot ends that. A test takes every kind as live.
policy: approve.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: []
  services: []
series:
  - {series: 'node_vmstat_pgmajfault{instance="h1:9100"}', values: 0+60x10 120600+120000x5 720660+60x29}
expect:
  - {at: 10m, actions: [], pages: []}
  - {at: 15m, actions: [reboot_thrashing h1], pages: []}
  - {at: 40m, actions: [reboot_thrashing h1], pages: []}
