# Bug 346: the agent's drain evicted the pod of a protected Job

Found by a model-run tester of orders, rules and effects, on a real control plane.

## How it showed

The Job had the label and its pod did not. The pod was evicted, and the drain was `done`.

## Cause

A workload's label was read only while looking for peers, which a Job's pod does not need.

## Fix

The drain reads the label of the pod's Job, or else of that Job's CronJob. If it may not, it leaves the pod and pages.
An operator's own kind is still not read, since no fixed role covers those. The manual says to label its pods.

## Test

`test_only_a_persons_drain_evicts_the_pod_of_a_protected_job` and `test_a_jobs_pods_stay_if_the_job_may_not_be_read` in
`tests/actuators/kubernetes/test_last_pod.py`.

## Cost

`rbac.yaml` gains `list` on Jobs and CronJobs. Each round of a drain makes up to two more reads for each Job. Time was not measured.
