# Bug 2042: a ladder went on after a refusal or a person's undo

**Found by** a model-run tester, on real processes. The shipped runbook power-cycled a serving node whose drain had been refused, or which a person had just undrained.

**Cause.** Any `did_not_help` admitted the next step. A refusal counts as that, and an undo left the trial alone. News that someone had reopened a node was also dropped while the next step awaited approval.

**Fix.** `Standings.halt` decides whether a ladder may go on. A step that was refused, cancelled, overruled or undone halts all later ones. So does a drain, a throttle or a kind with an undo while it is not wholly in force, which covers a drain that timed out on a disruption budget. A pending action no longer hides a reopened node.

**Test.** `tests/runbooks/test_episodes.py`, and `tests/check/test_halts.py` for the checker.

**Cost.** None that shows: `episodes-and-shared-effects.md` has the timings. A step whose command is not configured is refused, and so now pages where it used to be skipped.
