# Bug 653: a veto outlasted a recovery while another condition on the same signal fired

**Found by** a model-run tester, who traced seed 205 of `tests.check.rehearsed` with `rivals` (one of bug 622's). The line at fault is also in 0.7.0.

**Cause.** The gate asked whether a symptom had gone only if no condition on the series fired. With a warning and a critical threshold on one signal, the critical one's
recovery was missed. The veto then needed a second healthy run, and held back the action for a fault that came before it.

**Fix.** It also asks when the signal has several conditions.

**Test.** `tests/gate/orders/test_end_of_a_veto.py::test_a_healthy_run_ends_it_while_another_condition_on_the_same_signal_fires`. Seed 205 passes again.

**Cost.** One more question for each change of such a series. None under the default policy.

**Left.** Before the fix, that seed also had a veto which the gate kept after a deploy had reset one instance, and which the checker took for ended. The new history does not reach it, so it is not settled.
