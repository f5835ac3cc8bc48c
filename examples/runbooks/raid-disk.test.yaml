# A disk fails. The host stays drained until the array is whole again, and not only until the disk is out.
policy: raid-disk.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: []
  services: []
series:
  - {series: 'node_md_disks{instance="h1:9100",device="md0",state="failed"}', values: 0x4 1x4 0x24}
  - {series: 'node_md_disks{instance="h1:9100",device="md0",state="active"}', values: 2x4 1x14 2x14}
  - {series: 'node_md_disks_required{instance="h1:9100",device="md0"}', values: 2x34}
expect:
  - {at: 6m, actions: [], pages: []}
  - {at: 19m, actions: [drain_for_raid h1]}
  - {at: 30m, actions: [drain_for_raid h1, undrain_for_raid h1], pages: []}
