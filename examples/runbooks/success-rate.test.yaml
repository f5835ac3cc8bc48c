# A deploy fails a tenth of its requests, and is rolled back.
policy: success-rate.yaml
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
  - {signal: success_rate, service: shop/api, instance: api-1, values: 1x10 0.9x2 1x19}
  - {signal: success_rate, service: shop/api, instance: api-2, values: 1x10 0.9x2 1x19}
expect:
  - {at: 12m, actions: [], pages: []}
  - {at: 14m, actions: [roll_back shop/api], pages: []}
  - {at: 30m, actions: [roll_back shop/api], pages: []}
