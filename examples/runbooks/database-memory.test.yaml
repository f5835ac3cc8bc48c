# Both hosts have 15% free, which is too little only for a database.
policy: database-memory.yaml
inventory:
  hosts: [{id: h1, rack: r1, labels: {role: db}}, {id: h2, rack: r1}]
  tenants: []
  services: []
series:
  - {series: 'node_memory_MemAvailable_bytes{instance="h1:9100"}', values: 50x4 15x4 50x19}
  - {series: 'node_memory_MemTotal_bytes{instance="h1:9100"}', values: 100x29}
  - {series: 'node_memory_MemAvailable_bytes{instance="h2:9100"}', values: 15x29}
  - {series: 'node_memory_MemTotal_bytes{instance="h2:9100"}', values: 100x29}
expect:
  - {at: 5m, actions: [], pages: []}
  - {at: 9m, actions: [free_memory h1], pages: []}
  - {at: 25m, actions: [free_memory h1], pages: []}
