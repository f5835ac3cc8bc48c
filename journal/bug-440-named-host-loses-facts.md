# Bug 440: a host under test is drained when a target gives it a name (open)

**Found by** a model-run tester of the fixes, twice on real processes. 0.6.0 has it too.

**How it showed.** A host that was known by its address had `burn_in`. Its first target with a `host` label came, and it was drained.

**Cause.** The follower keeps a host's id only while it is held or acted on. Otherwise it removes one host and adds another, and the fact goes with the first. No fix was tried.

**Test.** `tests/known_bugs/test_prometheus_targets.py`, expected to fail.
