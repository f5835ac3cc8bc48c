# An autoscaler stays at its limit for 15 minutes, and has room again once that is raised.
policy: autoscaler-at-limit.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: [{id: shop}]
  services:
    - id: shop/api
      tenant: shop
      group: shop
      version: v1
      hosts: [h1, h2]
      instances: [{id: api-1, host: h1}, {id: api-2, host: h2}]
series:
  - {signal: spare_replicas, service: shop/api, values: 3x4 0x16 2x29}
expect:
  - {at: 19m, actions: [], pages: []}
  - {at: 21m, actions: [raise_limit shop/api], pages: []}
  - {at: 50m, actions: [raise_limit shop/api], pages: []}
