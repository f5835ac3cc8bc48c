# Bug 139: a second notice of a deploy lifted its veto

**Found by** the model-run tester of the rules.

**How it showed.** A person cancelled a rollback. Another sender's notice of the same deploy, dated 2 s earlier, ended the veto,
and the rollback ran.

**Cause.** A deploy was known by the position of its earliest-dated notice.

**The fix.** It is known by the least position at which anything named it, which no later event can lower. A redeploy is known by
the end of the rollback before it.

**Tests.** In `tests/gate/deploys/test_versions.py`: `test_no_further_notice_of_a_deploy_lifts_its_veto`.

**Cost.** None that is known. Not timed.
