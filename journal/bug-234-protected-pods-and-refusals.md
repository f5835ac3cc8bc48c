# Bug 234: protected pods were evicted, refusals used up the attempts, and a person's cordon is lifted

The project's own manual and journal admitted all three.

## How it showed

A drain evicted a protected workload's pods. Three refused rollbacks blocked a valid one for an hour. An undrain lifts a
cordon that a person thinks they have added.

## Cause

Protection was checked only for an action's own target. `rate` counted every action that was not cancelled. `kubectl
cordon` sends nothing for a node that is cordoned already.

## Fix

The agent's drain leaves a pod that the label covers, on itself, its workload or its namespace, and pages. Pods that are
protected only by default, as in `kube-system`, run on most nodes, and still go. A refused rollback counts only against
the same rollback, so asking again stays limited. The checker follows.

The cordon was first thought impossible to fix, since the API server never hears of the second one. That holds only while
Galewatch itself cordons. From 0.8.0 a drain sets the taint `galewatch.io/drained:NoSchedule`, so a cordon is always a
person's. A taint beside a cordon would not do: `kubectl cordon` would still send nothing. The price is that `kubectl
uncordon` no longer reopens a drained node, and that DaemonSets need a toleration. A node that 0.7.0 cordoned is undrained as before.

A wrong guess: that a daemon's pod on a tainted node would use up its surge under a throttle. The real controller deletes
that pod when the update begins, so nothing was needed.

## Test

`tests/actuators/kubernetes/test_drain.py::test_a_persons_cordon_is_never_lifted`,
`tests/actuators/kubernetes/test_last_pod.py::test_only_a_persons_drain_evicts_a_protected_pod`, and
`tests/gate/orders/test_refusals.py::test_refused_rollbacks_do_not_use_up_the_attempts_of_another_deploy`.

## Cost

One read of each namespace in a round of evictions. `Past` has a new last field, so 0.6.0's refusals count as before.
Time was not measured.
