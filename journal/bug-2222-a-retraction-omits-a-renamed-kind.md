# Bug 2222: a retraction omitted the decisions of a renamed kind

**Found by** a model-run tester, on real processes.

**How it showed.** A host was drained on false samples and undrained, and `drain_host` was then renamed. A retraction of those samples listed no decision, and said `complete: true`.

**Cause.** Each decision's kind and conditions were looked up in today's policy, and skipped if that lacked them.

**Fix.** Each decision is judged by the policy under which it was made, as `why` already did. Both now use `PastPolicies`. If that policy is gone, today's stands in, and the answer is `complete: false` if it lacks one of the decision's names.

**Test.** `tests/operations/test_retractions_across_edits.py`. The tester's script was not kept.

**Cost.** One read of the log for each policy under which a decision about the subject was made. Not timed.
