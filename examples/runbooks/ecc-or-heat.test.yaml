# A host that runs hot for five minutes is drained, and undrained once it has cooled.
policy: ecc-or-heat.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: []
  services: []
series:
  - {signal: ecc_errors, host: h1, values: 0x39}
  - {signal: celsius, host: h1, values: 60x4 80x9 60x24}
expect:
  - {at: 9m, actions: [], pages: []}
  - {at: 11m, actions: [drain_for_hardware h1], pages: []}
  - {at: 30m, actions: [drain_for_hardware h1, undrain_for_hardware h1], pages: []}
