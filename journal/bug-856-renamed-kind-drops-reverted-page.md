# Bug 856: renaming a kind resolved its `reverted` page

**Found by** a model-run tester, on real processes. The host was still failing.

**Cause.** What someone has undone is filed under the kind's name, and the check of an edit overlooked it.

**Fix.** An edit that drops such a kind, and adds another on the same sort of target, is refused while the symptom lasts. Dropping it alone is allowed, so a host that stays sick blocks no policy for good.

**Test.** `tests/runbooks/test_episodes.py`.

**Cost.** Not timed. It is one more check in an existing pass over the targets.
