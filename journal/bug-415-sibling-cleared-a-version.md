# Bug 415: a healthy series spoke for a failing sibling whose past had blurred

**Found by** the model that traced the checker's disagreements, on rehearsed seed 12 with labels.

**How it showed.** Each instance had two labelled series, and one was firing when v0 was replaced. 136 s later v0 was judged again and found
well, and a rollback went to it.

**Cause.** The firing series had changed state so often since that its trace no longer told. Its healthy sibling outranked that.

**The fix.** A series whose past is forgotten outranks a healthy one. The instance is then in doubt, so the earlier verdict stands.

**Test.** `test_a_healthy_series_does_not_speak_for_a_failing_sibling_whose_past_has_blurred` in `tests/gate/deploys/test_version_cohorts.py`.

**Cost.** A page in place of a rollback, if the notice comes only after the trace has blurred. Not timed.
