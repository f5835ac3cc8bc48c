# A pod backs off for 15 minutes, and is deleted.
policy: crash-loop.yaml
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
  - {signal: backing_off, service: shop/api, instance: api-1, values: 0x4 1x16 0x29}
  - {signal: backing_off, service: shop/api, instance: api-2, values: 0x51}
expect:
  - {at: 19m, actions: [], pages: []}
  - {at: 21m, actions: [delete_pod shop/api], pages: []}
  - {at: 50m, actions: [delete_pod shop/api], pages: []}
