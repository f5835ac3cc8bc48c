# Bug 824: a repeated deploy notice crashed the gate while one instance fired

**Found by** the checker, on random policies. It was in no release.

**Cause.** The look for repeated notices took the whole service's census, which had too few witnesses when only an item's premises held.

**Fix.** Each item has its own repeats.

**Test.** `tests/runbooks/test_items.py::test_one_instance_may_fire_while_a_deploy_notice_is_repeated`.

**Cost.** None for kinds without items.
