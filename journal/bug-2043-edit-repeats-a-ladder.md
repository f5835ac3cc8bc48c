# Bug 2043: an edit or a merged request repeated a ladder's steps

**Found by** a model-run tester, on real processes. Adding a step resolved a sick host's page, and then rebooted it again. So did asking for the reboot that was running.

**Cause.** A trial was kept only if its predecessor under the present policy had one. A merged step became a person's, and those trials were dropped once judged.

**Fix.** A step gets its place (`Step`) at its commit, and keeps it. An edit only places actions that it makes steps, and relinks those whose predecessor it drops. It may not rename a step in mid-episode. `from_0_8/episodes.py` places stored trials.

**Test.** `tests/runbooks/test_episodes.py`, and the simulator's scope `episodes`.

**Cost.** None that shows: `episodes-and-shared-effects.md` has the timings.
