# An application's unit is restarted. One that is not named app-* is not.
policy: failed-unit.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: []
  services: []
series:
  - {series: 'node_systemd_unit_state{instance="h1:9100",name="app-web.service",state="failed"}', values: 0x4 1x2 0x19}
  - {series: 'node_systemd_unit_state{instance="h2:9100",name="cron.service",state="failed"}', values: 1x27}
expect:
  - {at: 6m, actions: [], pages: []}
  - {at: 8m, actions: [restart_unit h1], pages: []}
  - {at: 25m, actions: [restart_unit h1], pages: []}
