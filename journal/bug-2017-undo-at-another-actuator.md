# Bug 2017: an undo was done at an actuator that had nothing to undo

**Found by** a model-run tester, on real processes. A webhook cordoned a node, an edit moved the kind to Kubernetes, and the undrain was `done` with the node still closed.

**Cause.** An undo goes to its kind's present actuator, and nothing compared that with the action's.

**Fix.** Such an edit is refused while the kind awaits its undo. A setting can always be changed, since the old address may be dead. If that swaps Kubernetes for a webhook or the reverse, the agent's undo is blocked and pages. Any other new address may be the same actuator, so the undo runs, and `moved` asks a person to check it.
Sending the undo to the old address was rejected: its credentials may be gone.

**Test.** `tests/gate/actions/test_shared_effects.py`.

**Cost.** Not timed. It compares two addresses for each undo.
