# Bug 2356: a workload from another cluster is fenced off, and can stop all actions

Found by a model-run tester. [Bug 2016's fix](bug-2016-copied-workload-is-fenced-off.md) is incomplete.

A Deployment was copied under its own name from a control plane whose younger Galewatch had restarted it once. Three rollbacks failed. A cluster that had once been stopped and started also stopped all actions, with a false page of a lost action.

`written-on` hashes only the path, and a younger cluster's ranks are higher. The label could name the cluster too.

On real processes it failed both ways, and passes under another name. Test: `tests/known_bugs/test_what_actuators_fixes_left.py`.
