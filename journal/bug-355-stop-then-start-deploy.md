# Bug 355: a stop-then-start deploy was only paged

**Found by** a model-run tester of the verdicts on versions.

**How it showed.** Healthy listed pods stopped sending five scrapes before they were replaced. The new version failed, and the
page said `cannot tell`, for good.

**Cause.** The last samples of an instance that had left were awaited without end, in case they named it in a way that no longer
found it.

**The fix.** They are awaited for two minutes. The wait has no end only if the patch that removed it changed the service's
aliases, or if an instance has samples from before it was listed. So pods with aliases and no stale marker are still only paged.

**Tests.** In `tests/gate/deploys/test_version_cohorts.py`:
`test_healthy_instances_that_stopped_before_a_deploy_are_waited_for_only_so_long`. `tests/known_bugs/test_stop_then_start.py`
shows what is left.

**Cost.** The rollback comes about two minutes after the old pods' last samples, and after a page. 0.6.0 did not wait.

**Late samples that name only a host which the service has left** were lost, so a version that had failed was gone back to. An entry of `hosts`
now keeps its rows for two minutes after it leaves, as a listed instance does, and the rollback goes to the right version. A listed instance
cannot be found by its host once it has left. So if its samples named no instance and its last ones are overdue, the version is unknown, and
pages. `tests/gate/deploys/test_samples_by_host.py` has both. Each entry that leaves keeps about 1 KB more for those two minutes.

**Why the rest is paged.** A series that names its pod only by an alias has no service once the alias has gone, and the gateway drops it. The
log is then the same whether the old pods stopped while healthy, or failed with their samples delayed. A fix needs the inventory to keep a
leaver's aliases for two minutes, on every gateway and across their restarts. That was not tried.
Nor can the two minutes be saved: until they have passed, pods that stopped and pods whose bad samples are late give the same log.

**Events that name an id** are never looked up among aliases, yet the loss of an alias made their wait endless too. An instance that has sent only
JSON Lines with no labels is now awaited for two minutes, like one with no alias. Any other series may have named an alias, and is still only paged.

**The two minutes stay.** `test_instances_that_stopped_and_instances_whose_errors_are_late_give_one_log_at_first` has two histories whose logs are the same for a minute
after the new version fails. In one the old version had been failing too, so the rollback is a look-alike. Timely samples from the successors were
considered as a sign that nothing is late. They are none, since each pod may have a sender or a queue of its own. Waiting, with a page at 60 s, is the default that never acts wrongly.
