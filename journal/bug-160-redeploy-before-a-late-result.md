# Bug 160: a redeploy during an outstanding result was never rolled back

**Found by** the model-run tester of the record.

**How it showed.** The executor died as its rollback ended, and v2 was deployed again before the result was logged. It failed for
80 s with no rollback.

**Cause.** A rollback was dated at its result, so the notice looked like a repeat from before it.

**The fix.** A rollback that was settled or resolved also has the time of its claim. A notice of the undone version between the
two counts as a redeploy. It may have been a mere repeat, so that version is unknown to the next deploy.

**Tests.** In `tests/gate/deploys/test_versions.py`: `test_a_notice_while_a_rollbacks_result_is_outstanding_may_be_a_redeploy`.

**Cost.** Two more optional fields in the lasting state. Not timed.
