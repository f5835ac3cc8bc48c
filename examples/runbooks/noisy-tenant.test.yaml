# Two tenants surge. The one that announced a launch is left alone.
policy: noisy-tenant.yaml
inventory:
  hosts: [{id: h1, rack: r1}]
  tenants: [{id: shop}, {id: games}]
  services: []
series:
  - {signal: launch, tenant: games, values: 1}
  - {signal: cpu_of_requested, tenant: shop, values: 0.5x4 2x9 0.5x14}
  - {signal: cpu_of_requested, tenant: games, values: 0.5x4 2x9 0.5x14}
expect:
  - {at: 9m, actions: [], pages: []}
  - {at: 11m, actions: [throttle shop], pages: []}
  - {at: 25m, actions: [throttle shop, unthrottle shop], pages: []}
