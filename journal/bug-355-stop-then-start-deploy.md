# Bug 355: a stop-then-start deploy was only paged

**Found by** a model-run tester of the verdicts on versions.

**How it showed.** Healthy listed pods stopped sending five scrapes before they were replaced. The new version failed, and the
page said `cannot tell`, for good.

**Cause.** The last samples of an instance that had left were awaited without end, in case they named it in a way that no longer
found it.

**The fix.** They are awaited for two minutes. The wait has no end only if the patch that removed it changed the service's
aliases, or if an instance has samples from before it was listed.

**Tests.** In `tests/gate/deploys/test_version_cohorts.py`:
`test_healthy_instances_that_stopped_before_a_deploy_are_waited_for_only_so_long`. `tests/known_bugs/test_stop_then_start.py`
shows what is left.

**Cost.** The rollback comes about two minutes after the old pods' last samples, and after a page. 0.6.0 did not wait.

**Late samples that name only a host which the service has left** were lost, so a version that had failed was gone back to. An entry of `hosts`
now keeps its rows for two minutes after it leaves, as a listed instance does, and the rollback goes to the right version. A listed instance
cannot be found by its host once it has left. So if its samples named no instance and its last ones are overdue, the version is unknown, and
pages. `tests/gate/deploys/test_samples_by_host.py` has both. Each entry that leaves keeps about 1 KB more for those two minutes.

**Series that name a leaver only by an alias** had no service once the alias had gone, so gateways dropped them, and the wait could have no end. The same befell a series with only a `pod` label.
If that pod had no alias, the wait did end, so late errors were lost and their version passed for well.

The topology now stores each leaver's service, host, id and aliases for three minutes (`policy/leavers.py`). Gateways get them with the other names, so they outlast any restart. They are read only for an instance's signals, and only if no listed instance has the name.
If one of a leaver's names is used again within the two minutes, its late samples may be filed under another instance. The version then stays unknown, and pages.
`tests/gate/deploys/test_late_samples_of_leavers.py` holds all of that, from remote write to the verdict. On real processes, with series named only by address, the rollback came after 107 s at a load average of 59.
It costs one stored record for each leaver. In one process, a patch that replaces one pod took 81 to 85 µs of CPU to apply, against 50 to 57 µs just before this change (three runs each, load average 56). It was not timed through the API, on a large fleet, or beside 0.8.0.

**Events that name an id** are never looked up among aliases, yet the loss of an alias made their wait endless too. An instance that has sent only
JSON Lines with no labels is now awaited for two minutes, like one with no alias.

**The two minutes stay.** `test_instances_that_stopped_and_instances_whose_errors_are_late_give_one_log_at_first` has two histories whose logs are the same for a minute
after the new version fails. In one the old version had been failing too, so the rollback is a look-alike. Timely samples from the successors were
considered as a sign that nothing is late. They are none, since each pod may have a sender or a queue of its own. Waiting, with a page at 60 s, is the default that never acts wrongly.
Nor is the rollback right either way: had the old version been failing, it would be no better, and the deploy would be blamed for errors that began before it.

**Since 0.10.0,** [one rule for rollbacks](the-true-rollback-or-none.md) covers what was left.
