# A disk fills, and cleaning it does not help, so a person is paged. A read-only mount is left alone.
policy: disk-full.yaml
inventory:
  hosts: [{id: h1, rack: r1}, {id: h2, rack: r1}]
  tenants: []
  services: []
series:
  - {series: 'node_filesystem_avail_bytes{instance="h1:9100",mountpoint="/var"}', values: 50x4 5x19}
  - {series: 'node_filesystem_size_bytes{instance="h1:9100",mountpoint="/var"}', values: 100x24}
  - {series: 'node_filesystem_readonly{instance="h1:9100",mountpoint="/var"}', values: 0x24}
  - {series: 'node_filesystem_avail_bytes{instance="h2:9100",mountpoint="/snap"}', values: 0x24}
  - {series: 'node_filesystem_size_bytes{instance="h2:9100",mountpoint="/snap"}', values: 100x24}
  - {series: 'node_filesystem_readonly{instance="h2:9100",mountpoint="/snap"}', values: 1x24}
expect:
  - {at: 5m, actions: [], pages: []}
  - {at: 8m, actions: [clean_disk h1], pages: []}
  - {at: 20m, actions: [clean_disk h1], pages: [no better clean_disk, clean_once clean_disk h1]}
