# Bug 2121: a Kubernetes test failed now and then

**Found by** CI, which refused the work that followed 0.8.0. `test_a_stall_of_the_bad_deploy_does_not_fail_its_rollback` then passed 291 runs of 291.

**Cause.** CI's output had it: `KeyError: 'observedGeneration'`. The Deployment controller makes ReplicaSets before it writes any status, and that write fails if the test has edited the Deployment meanwhile.
The test waited for two ReplicaSets, and then indexed a status that could still be empty. The product reads a missing field as 0.

**Fix.** The test reads an empty status as "not yet". It had a second race: a pod that is counted after the stall is progress, and replaces the condition that the test expects. It now waits for both pods' counts first.
Three waits on a quota's status had the first mistake.

**Test.** The same test pauses the controllers, and so forces an empty status, and a settle before and after the controller has seen the rollback.

**A lead that was not the cause.** `has_stalled` orders a stall and our edit by whole seconds. A tie counts as the bad deploy's stall, which is right, since a deadline is at least a second.

**Cost.** None to the product.

**Another test that failed now and then.** `test_an_inventory_grows_while_running` left a host named `t1` in a shared cluster. So `why t1` was ambiguous in `test_why.py`, whenever one worker ran both files. It now removes that host.
