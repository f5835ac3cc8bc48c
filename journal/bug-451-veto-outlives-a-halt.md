# Bug 451: a veto outlives a recovery that came while the gates were halted

**Found by** a model-run tester, on real processes.

**How it showed.** A vetoed host healed and failed again while the gates were halted. After `resume` the veto stood, so the new fault was not drained. With the agent only stopped, it was.

**Cause.** `Shard.moved` does nothing while halted, and `resume` looks only at the present state of the condition.

**Fix.** Not yet fixed.

**Test.** `test_451_a_healthy_run_while_the_gates_are_halted_ends_a_veto`, in `tests/known_bugs/test_stops_and_budgets.py`, is expected to fail.
