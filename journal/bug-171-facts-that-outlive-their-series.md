# Bug 171: a fact that had ended held an action back for ever, with no page

**Found by** the model-run testers of evidence and of wrong actions.

**Cause.** A moved exporter took its old fact's place only if the stale marker came first. And nothing told of a fact whose withdrawal came under other labels.

**Fix.** Each statement drops the facts of the same exporter that have ended or fallen silent. Under other labels the evidence cannot tell, so the fact holds,
and `outlived SIGNAL` pages once it has been silent for `unknown_after_s` and there is a symptom to act on.

**Tests.** Those on facts in `tests/gate/test_recoveries.py`. `fact_outlives_moved_exporter` and `fact_outlives_its_series` pass.

**Cost.** Each look at silence passes over all facts. Not timed.
