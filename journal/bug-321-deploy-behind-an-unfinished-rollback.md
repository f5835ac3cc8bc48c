# Bug 321: a bad deploy behind an unfinished rollback got no decision, and a false page

**Found by** the model-run tester of the record.

**How it showed.** The rollback of v2 was `unknown`, and v3 failed everywhere. Nothing was decided, and the page said that too few
instances had failed.

**Cause.** Any unfinished action of the kind took the plan away, even one for another deploy.

**The fix.** Such a need is `blocked` by that action. After a rollback ends, the next deploy's page waits a minute for a run of
its own.

**Tests.** In `tests/gate/deploys/test_versions.py`:
`test_a_bad_deploy_behind_an_unfinished_rollback_is_blocked_by_it_and_then_rolled_back`.

**Cost.** None that is known. Not timed.
