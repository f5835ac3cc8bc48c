# Bug 2019: an unknown action was not aborted at its deadline

**Found by** a model-run tester, on real processes. After a runner's restart, a person's command still ran 135 s into a limit of 65 s.

**Cause.** An `unknown` action set no timer, so only other news of its target made the gate look at its deadline.

**Fix.** It sets one.

**Test.** `tests/gate/actions/test_endings.py`.

**Cost.** One timer. In the tester's case the command is now aborted after 65 s, at a load of 46.
