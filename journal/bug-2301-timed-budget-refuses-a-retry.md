# Bug 2301: a timed budget refuses the retry of a failed action

**Found by** a model-run tester. A regression, from 450's fix. It is open.

Under the budget of `restart-then-drain.yaml`, ten hosts may have one evacuation a day. If that fails part way, a person's `act evacuate` for the same host is blocked for that day. So is the agent's retry of a step that a hold aborted and a person resolved as `failed`.

**Promise.** Such a step "is then taken again" (docs/ladders.md). The new sentence on repeats in docs/policy.md does not mention failures.

**Cause.** `Past.deed` (gate/arbiter/targets.py:66) is empty only for a shadow or a refusal, so an action that failed, or was resolved as having left nothing, makes its retry a repeat (`Commons._repeats_for_s`). A fix should still bound the agent's own retries of a failing reboot.

**Runs.** 2 of 2 for each form on real processes. A person's retry runs on 0.8.0, and under a budget with no `within_s`.

**Test.** `tests/known_bugs/test_undos_and_retries.py`, as an expected failure.
