# 453. Two bad releases in quick succession are not rolled back

Found by a model-run fixer, in one run of the story `bad_on_bad` of `experiments/instances_trial`. **Open.**

A bad release is replaced by another before it has had three scrapes. The story expects a rollback to the good version before both. The agent takes no action, and pages
`deploy cannot tell` after 78 s.

**Cause.** All samples of the first release were bad, and too few to fire, so its [verdict](../docs/rollbacks.md#verdicts) is unknown for good. With three samples it is passed over.

**Why it is not fixed.** A good release whose first two samples show errors, as it warms up, gives the same log. The policy's three samples exist to tell those apart. A rollback must go to
such a release, and must pass over a bad one, so either target is wrong in one of the two histories. The page is what the evidence allows.

**Tests.** `tests/known_bugs/test_brief_releases.py` is expected to fail. `tests/gate/deploys/test_version_cohorts.py` holds the page, and the rollback after three samples.
`test_a_warm_up_and_a_failure_give_one_log_if_only_two_samples_get_through` has the two histories. Their logs are the same for a minute, and the next three samples then send the rollback to different versions.
If those never come, nothing tells the two apart.

**Going back past both** would restore a good version in either history. It was rejected: in the first it also undoes a good release, and no rollback may cross an unknown version.
