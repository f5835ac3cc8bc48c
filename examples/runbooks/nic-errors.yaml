# Drain a host on which over 1% of an interface's packets have been errors for an hour.
# Source: node-mixin's NodeNetworkReceiveErrs (prometheus/node_exporter).
# Needs: node_exporter, by query, and the Kubernetes actuator.
format: 1
signals:
  nic_error_share:
    of: host
    query: rate(node_network_receive_errs_total[2m]) / rate(node_network_receive_packets_total[2m])
conditions:
  nic_bad: {signal: nic_error_share, fires: {above: 0.01}, clears: {below: 0.001}, for_s: 3600}
actions:
  drain_for_nic: {target: host, verb: drain_host, when: [{condition: nic_bad, is: firing}]}
  undrain_for_nic: {target: host, verb: undrain_host, undoes: drain_for_nic, when: [{condition: nic_bad, is: clear}]}
rules:
  nic_budget: {type: budget, action: drain_for_nic, per: site, share: 0.1, at_least: 1, page: true}
  nic_keep: {type: keep, action: drain_for_nic, hosts: 1}
