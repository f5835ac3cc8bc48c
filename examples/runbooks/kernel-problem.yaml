# Drain a node whose kernel has deadlocked or has remounted a disk read-only.
# Source: the conditions of node-problem-detector's kernel monitor (kubernetes/node-problem-detector).
# Needs: Kubernetes as the inventory's source and as the actuator.
format: 1
signals:
  kernel_problem: {of: host, metric: kubernetes_node_condition, where: [type=~KernelDeadlock|ReadonlyFilesystem]}
conditions:
  kernel_broken: {signal: kernel_problem, fires: {above: 0.5}, clears: {below: 0.5, for_s: 300}}
actions:
  drain_for_kernel: {target: host, verb: drain_host, when: [{condition: kernel_broken, is: firing}]}
  undrain_for_kernel:
    {target: host, verb: undrain_host, undoes: drain_for_kernel, when: [{condition: kernel_broken, is: clear}]}
rules:
  kernel_budget: {type: budget, action: drain_for_kernel, per: site, share: 0.1, at_least: 1, page: true}
  kernel_keep: {type: keep, action: drain_for_kernel, hosts: 1}
