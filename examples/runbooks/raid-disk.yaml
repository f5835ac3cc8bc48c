# Drain a host with a failed RAID disk, until the array is whole again.
# Source: node-mixin's NodeRAIDDiskFailure and NodeRAIDDegraded (prometheus/node_exporter).
# Needs: node_exporter, by remote write and by query, and the Kubernetes actuator.
format: 1
signals:
  raid_disks_failed: {of: host, metric: node_md_disks, where: [state=failed]}
  raid_disks_missing:
    of: host
    query: node_md_disks_required - ignoring (state) node_md_disks{state="active"}
conditions:
  raid_disk_failed: {signal: raid_disks_failed, fires: {above: 0.5}, clears: {below: 0.5}}
  raid_degraded: {signal: raid_disks_missing, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
  drain_for_raid: {target: host, verb: drain_host, when: [{condition: raid_disk_failed, is: firing}]}
  undrain_for_raid:
    target: host
    verb: undrain_host
    undoes: drain_for_raid
    # Pulling the disk ends the failure, long before its replacement has been rebuilt.
    when: [{condition: raid_disk_failed, is: clear}, {condition: raid_degraded, is: clear}]
rules:
  raid_budget: {type: budget, action: drain_for_raid, per: site, share: 0.1, at_least: 1, page: true}
  raid_keep: {type: keep, action: drain_for_raid, hosts: 1}
