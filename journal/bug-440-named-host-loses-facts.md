# Bug 440: a host under test is drained when a target gives it a name

**Found by** a model-run tester of the fixes, twice on real processes. 0.6.0 has it too.

**How it showed.** A host that was known by its address had `burn_in`. Its first target with a `host` label came, and it was drained.

**Cause.** The follower keeps a host's id only while it is held or acted on. Otherwise it removes one host and adds another, and the fact goes with the first.

**Fix.** The fold hands a host's facts, and its instances', to the host that has its id as an alias (`evidence/facts/renames.py`). It does so when the alias is given, and again
when the old host leaves, since the guard may hold a large renaming back. A plain event that states a fact under the old id now counts too, or the test's end would go unheard. Having the follower ask for facts first would race with a test that is just beginning.

**Test.** `test_a_host_under_test_is_not_drained_when_a_target_gives_it_a_name` in `tests/discovery/test_unheard_services.py`.

**Cost.** None in formats, and not timed. Only facts are handed on: the host's hold-down and its count for a `rate` rule begin afresh. A retraction under the old name does not reach them.
