# h1's clock drifts away. h2's is as far off, but is already being corrected.
policy: clock-skew.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: []
  services: []
series:
  - {series: 'node_timex_offset_seconds{instance="h1:9100"}', values: 0.1+0.01x13 0x19}
  - {series: 'node_timex_offset_seconds{instance="h2:9100"}', values: 0.5-0.01x33}
expect:
  - {at: 9m, actions: [], pages: []}
  - {at: 13m, actions: [restart_time_service h1], pages: []}
  - {at: 30m, actions: [restart_time_service h1], pages: []}
