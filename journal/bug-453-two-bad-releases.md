# 453. Two bad releases in quick succession are not rolled back

Found by a model-run fixer, in one run of the story `bad_on_bad` of `experiments/instances_trial`. **Open.**

A bad release is replaced by another before it has had three scrapes. The story expects a rollback to the good version before both. The agent takes no action, and pages
`deploy cannot tell` after 78 s.

**Likely cause.** All samples of the first release were bad, and too few to fire, so its [verdict](../docs/rollbacks.md#verdicts) is unknown for good. That is the documented rule, and it
errs on the side of paging. Whether the rollback should pass over such a version was not settled, and no fix was tried.

**Test.** The story, which is not part of `make test`.
