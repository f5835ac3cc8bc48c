# Power-cycle a worker that has not been ready for 300 s, unless fewer than 51% of the workers are healthy.
# Source: Node Health Check's defaults (medik8s/node-healthcheck-operator).
# Needs: Kubernetes as the inventory's source, the label role=worker on nodes, and the runner.
format: 1
signals:
  node_ready: {of: host, metric: kubernetes_node_condition, where: [type=Ready]}
conditions:
  node_down: {signal: node_ready, fires: {below: 0.5}, for_s: 300, clears: {above: 0.5, for_s: 30}}
actions:
  fence:
    target: host
    select: [role=worker, galewatch.io/taken-out=]  # Not one that someone else has cordoned or is removing.
    when: [{condition: node_down, is: firing}]
    actuator: scripts
    settles_s: 900
rules:
  fence_storm: {type: brake, actions: [fence], condition: node_down, min_healthy: 0.51, select: [role=worker]}
  fence_rack_storm: {type: brake, actions: [fence], condition: node_down, min_healthy: 0.51, select: [role=worker], per: rack}
  fence_once: {type: rate, actions: [fence], times: 1, per_s: 3600}
