# Run an Ansible playbook on a host whose connection table is three quarters full.
# Source: StackStorm's rule that runs a command on an alert (StackStorm/st2_demos), on node-mixin's
# NodeHighNumberConntrackEntriesUsed (prometheus/node_exporter).
# Needs: node_exporter, by query, and the runner.
format: 1
signals:
  conntrack_used: {of: host, query: node_nf_conntrack_entries / node_nf_conntrack_entries_limit}
conditions:
  conntrack_full: {signal: conntrack_used, fires: {above: 0.75}, clears: {below: 0.6}}
actions:
  grow_conntrack:
    target: host
    when: [{condition: conntrack_full, is: firing}]
    actuator: scripts
    stays_in_service: true
    timeout_s: 300
    settles_s: 120
rules:
  grow_once: {type: rate, actions: [grow_conntrack], times: 1, per_s: 86400}
