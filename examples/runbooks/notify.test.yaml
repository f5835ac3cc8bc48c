# The kernel kills one process, and its log is saved.
policy: notify.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: []
  services: []
series:
  - {series: 'node_vmstat_oom_kill{instance="h1:9100"}', values: 0x4 1x19}
expect:
  - {at: 4m, actions: [], pages: []}
  - {at: 7m, actions: [save_kernel_log h1], pages: []}
  - {at: 20m, actions: [save_kernel_log h1], pages: []}
