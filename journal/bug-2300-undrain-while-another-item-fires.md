# Bug 2300: a host is undrained while another of its items fires

**Found by** a model-run tester. Not a regression: a gap in 2044's fix. It is open.

With a drain whose parameter comes from a label, h1 is drained for sda. Then sdb fails, and a `rate` rule blocks its drain. When sda recovers the agent returns h1 to service, and cannot drain it again for an hour. The blocked drain pages.

**Promise.** An undo with the verb `drain_host` waits for the other items (docs/ladders.md), and until no other symptom calls for the effect (`effects.py`).

**Cause.** `Effects.other_cause` (gate/arbiter/effects.py:90) looks at the same kind's items only if they are in force, and `other_causes` (gate/shard/drain_causes.py:19) reads only other kinds. The checker's `World._other_actions` has the same gap.

**Runs.** 2 of 2 on real processes, and on 0.8.0 too. With no rate rule the host stays drained.

**Test.** `tests/known_bugs/test_undos_and_retries.py`, as an expected failure.
