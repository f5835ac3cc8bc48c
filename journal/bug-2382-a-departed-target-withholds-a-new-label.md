# Bug 2382: a departed target withholds a new label

Open, and a regression since 0.8.0. Found by a model-run tester.

A label put on all of a host's targets is ignored for ten minutes after any other target of that host left, so the host is drained under `hold --select maintenance=true`, with no page.

**Promise.** A hold binds the agent, and [an edit passes at once](absent-targets.md). docs/discovery.md admits a delay for a label that only a removed target lacked. Here no target had the label until after the removal, so no absence can explain it.

**Cause.** `Witnesses._label` (`discovery/absences.py:165`) counts the departed target's old labels. `_was_taken_off` has no counterpart for a label that a listed target gains.

**Runs.** Failed 2 of 2 with Prometheus 3.5. With no departed target, and on 0.8.0, the hold bound (one run each).

**Test.** `tests/known_bugs/test_shared_and_departed_targets.py`.
