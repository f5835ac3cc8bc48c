# A connection table fills, and has room once it has been grown.
policy: playbook.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: []
  services: []
series:
  - {series: 'node_nf_conntrack_entries{instance="h1:9100"}', values: 50x4 80x19}
  - {series: 'node_nf_conntrack_entries_limit{instance="h1:9100"}', values: 100x7 200x16}
expect:
  - {at: 6m, actions: [], pages: []}
  - {at: 8m, actions: [grow_conntrack h1], pages: []}
  - {at: 20m, actions: [grow_conntrack h1], pages: []}
