# Restart the kubelet of a node that is not ready. If that did not help, drain it. If that did not, page.
# Source: Node Health Check's escalatingRemediations (medik8s/node-healthcheck-operator), with its timeouts.
# Needs: Kubernetes as the inventory's source and as the actuator, and the runner.
format: 1
signals:
  node_ready: {of: host, metric: kubernetes_node_condition, where: [type=Ready]}
conditions:
  node_down: {signal: node_ready, fires: {below: 0.5}, for_s: 300, clears: {above: 0.5, for_s: 30}}
actions:
  restart_kubelet:
    target: host
    select: [galewatch.io/taken-out=]  # Not a node that someone else has cordoned or is removing.
    when: [{condition: node_down, is: firing}]
    actuator: scripts
    settles_s: 300
  # It has no undo, so a person removes the taint, even if the node recovers.
  evacuate:
    target: host
    select: [galewatch.io/taken-out=]
    verb: drain_host
    after: restart_kubelet
    when: [{condition: node_down, is: firing}]
    settles_s: 1800
rules:
  ladder_storm: {type: brake, actions: [restart_kubelet, evacuate], condition: node_down, min_healthy: 0.51}
  ladder_rack_storm: {type: brake, actions: [restart_kubelet, evacuate], condition: node_down, min_healthy: 0.51, per: rack}
  evacuations: {type: budget, action: evacuate, per: site, share: 0.1, at_least: 1, within_s: 86400, page: true}
