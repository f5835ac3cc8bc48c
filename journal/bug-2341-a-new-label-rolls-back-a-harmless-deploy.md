# Bug 2341: a new label rolls back a harmless deploy

**Found by** a model-run tester, on real processes.

**How it showed.** After a harmless deploy, a service gets a label that brings it under a stricter override. It is rolled back to a version that was just as slow. With the label given before the deploy, it is not.

**Cause.** Only a new policy puts verdicts in doubt (`Unasked`). A patch that changes a service's override does not.

**Fix.** A patch that changes a service's override now puts its verdicts in doubt by the same code as an edit. They are taken again if the traces can tell.

**Test.** `test_a_label_that_brings_a_stricter_override_reopens_a_verdict`, in `tests/evidence/test_verdicts_after_edits.py`. A version that was well by the stricter override is still gone back to.

**Cost.** As after an edit, a stricter override that comes over five minutes after a deploy leaves the replaced version in doubt, so a failure pages. It was not timed.
