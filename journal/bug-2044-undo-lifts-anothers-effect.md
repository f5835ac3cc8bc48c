# Bug 2044: one kind's undo lifted another's drain or throttle

**Found by** a model-run tester, on real processes. A node was undrained while `evacuate` was in force. One throttle's undo emptied the quota under another, which was then vetoed as if a person had removed it.

**Cause.** Only kinds on hosts that have an undo counted as rivals. Tending took any missing effect for a person's work.

**Fix.** `arbiter/effects.py` is the one account. It covers the verbs `drain_host` and `throttle_tenant` with or without an undo, several items of one kind, and other actions that still keep the host out. A person's drain with no undo stays in force while an undo could lift it. What one of our own undos lifted is not tended.
The first fix missed a case, which the new simulation found: when the agent repeated a person's drain, it became the agent's, and was lifted later.

**Test.** `tests/gate/actions/test_shared_effects.py`, `tests/check/test_halts.py`, and the simulator's scope `episodes`.

**Cost.** Not timed. An undo now reads all its target's forces. A host stays drained while a reboot's symptom lasts, and `other_cause` pages for that.
