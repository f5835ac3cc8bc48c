# Bug 2036: a closing window leaves an approval pending

**Found by** a model-run tester, on real processes.

**How it showed.** The approval expired during a freeze, paged, and became a veto, so the next window was missed.

**Cause.** Only a claim looked at windows, and nobody claims an action that awaits approval.

**Fix.** The review of a pending action looks too, and wakes when a window may change.

**Test.** `tests/runbooks/test_windows.py -k awaits_approval`.

**Cost.** One more timer for a pending action under a window. Not timed beside 0.8.0.
