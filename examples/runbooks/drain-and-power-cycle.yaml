# Drain a deadlocked node through Kubernetes, power-cycle it through the runner, and reopen it once it is well.
# Source: node-problem-detector's KernelDeadlock (kubernetes/node-problem-detector). The remedy is this example's own.
# Needs: Kubernetes as the inventory's source and as the actuator, and the runner.
format: 1
signals:
  kernel_deadlock: {of: host, metric: kubernetes_node_condition, where: [type=KernelDeadlock]}
conditions:
  deadlocked: {signal: kernel_deadlock, fires: {above: 0.5}, clears: {below: 0.5, for_s: 120}}
actions:
  drain_for_reset: {target: host, verb: drain_host, when: [{condition: deadlocked, is: firing}], settles_s: 30}
  # Only while the node is wholly drained. A drain that fails, is refused or is undone pages instead.
  power_cycle:
    target: host
    select: [galewatch.io/taken-out=]  # Not a node that someone else has cordoned or is removing.
    after: drain_for_reset
    when: [{condition: deadlocked, is: firing}]
    actuator: scripts
    settles_s: 900
  undrain_for_reset:
    {target: host, verb: undrain_host, undoes: drain_for_reset, when: [{condition: deadlocked, is: clear}]}
rules:
  reset_budget: {type: budget, action: drain_for_reset, per: site, share: 0.1, at_least: 1, page: true}
  few_cycles: {type: budget, action: power_cycle, per: site, share: 0.1, at_least: 1}
  reset_keep: {type: keep, action: drain_for_reset, hosts: 1}
