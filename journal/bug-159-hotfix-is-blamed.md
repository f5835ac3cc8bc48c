# Bug 159: a healthy hotfix was rolled back for the errors of the version before

**Found by** the model-run tester of the evidence.

**How it showed.** In three ways: by an alert that had begun before it, after an edit of the threshold, and by a recording rule
when the notice followed the pods.

**Cause.** An alert was dated at its arrival. A machine that fired again after an edit forgot when it had first fired. Lingering
errors were held against the newest notice's version at the time of the patch.

**The fix.** A rollback needs alerts that began after the deploy. A machine keeps its date until it clears. Lingering errors are
kept under the version that the pod passed to.

**Tests.** In `tests/gate/deploys/test_versions.py`: `test_an_alert_that_began_before_a_hotfix_is_not_blamed_on_it`,
`test_an_edit_of_the_threshold_does_not_pass_old_pods_to_a_hotfix` and
`test_a_rules_errors_linger_though_the_notice_follows_the_pods`.

**Cost.** An alert that goes on firing through a deploy now pages `deploy too soon`, and is not rolled back. Not timed.
