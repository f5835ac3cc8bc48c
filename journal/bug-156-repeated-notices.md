# Bug 156: repeated notices re-dated a redeploy, hid a good version, or lost a rollout's progress

**Found by** the model-run tester of the evidence.

**How it showed.** With pods that announce their version, an old redeploy was rolled back, a rollback skipped a good version, and
a long rollout got neither rollback nor page.

**Cause.** The fifth repeat deleted the oldest, with whatever had been written on it. On a wide service, frequent repeats also
made the next real deploy skip its survey.

**The fix.** Repeats are merged into spans, the closest first, and none is dropped. Progress and readiness are kept by version,
apart from any notice. A wide service is judged later, and never skipped.

**Tests.** In `tests/gate/deploys/test_versions.py`: `test_repeats_do_not_date_a_redeploy_afresh`,
`test_repeats_on_a_wide_service_do_not_hide_a_good_version` and `test_repeats_do_not_lose_a_rollouts_progress`.

**Cost.** Its share of [the ledger](a-ledger-of-versions.md)'s cost. This path alone was not timed.
