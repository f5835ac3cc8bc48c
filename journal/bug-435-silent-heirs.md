# 435. Pods that sent nothing make the restored version "no better"

Found by the simulator: `system` seed 50030 failed `ONLY_LOOK_ALIKES` at 05c2eca and 56e9890. Later commits gave it another story.

**How it showed.** A bad deploy was rolled back, and its pods, which had no listed version, were replaced. Another bad deploy came before
the new pods had sent a sample. It was not rolled back, since the restored version was said to have been failing already.

**Cause.** The gate's error, from 6bcc784. An heir's failure counts against the version on which it joined once it has a whole bad run.
One that has sent nothing is given a made-up stretch as long as a run, and that passed for a run of its own. So the undone version's
errors were dated after the rollback.

**Fix.** `_word_of_samples` dates the failure anew only if the heir has been heard. With that line alone, the seed passes at 56e9890.

**Test.** `test_heirs_that_sent_nothing_do_not_fail_for_the_restored_version` in `tests/gate/deploys/test_version_cohorts.py`. Both cases
failed before.

**Cost.** One comparison, which was not timed. No format changes.
