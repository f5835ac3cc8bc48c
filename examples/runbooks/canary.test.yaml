# One instance fails more than its peer after a deploy, so the deploy is rolled back.
policy: canary.yaml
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
  - {signal: deploy, service: shop/api, values: _x10 v2}
  - {signal: excess_errors, service: shop/api, instance: api-1, values: 0x10 0.1x6 0x19}
  - {signal: excess_errors, service: shop/api, instance: api-2, values: 0x10 0.1x6 0x19}
expect:
  - {at: 14m, actions: [], pages: []}
  - {at: 17m, actions: [abort_canary shop/api], pages: []}
  - {at: 35m, actions: [abort_canary shop/api], pages: []}
