# Bug 229: actions against the fleet's script, and missed rollbacks, were never traced

**Found by** a model-run reading of the journal, which admitted them. The action at twice the fleet and the eight missed
rollbacks were not looked for.

**How it showed.** With an inventory of `hosts` alone, a gradual rollout got a good hotfix rolled back, or a rollback went to a version that never served.

**Cause.** An entry of `hosts` has no version, and every entry was taken to run the latest. Each of these logs fits two stories.

| the log | the script's story | another story |
|---|---|---|
| A notice of v3. One host is replaced by a healthy one. The others send errors from then on | v2 has just begun to fail, and the good v3 has reached one host | v3 is everywhere, and is bad |
| A notice of v2. Two hosts join and never report. The others stay healthy. v3 fails | v2 never started, and the others still ran v1 | v2 went to the others in place, and two new hosts are broken |

**Fix.** In both, hosts join after the notice. The gate now reads such a deploy both ways: by all entries, and by those that joined
(`evidence/deploys/newcomers.py`, and `_where_they_agree` for verdicts). If the readings disagree it does not act, and pages `deploy cannot tell`. Replicas
vote as before, so their votes are ready when a new host does fail.

**Tests.** `tests/gate/deploys/test_newcomers.py`, and `tests/fleet/test_scripted_rollbacks.py`, which showed it.

**Cost.** A rollback waits while most new hosts show no errors. With half of the bad deploys moved host by host while they fail, as in `bench --churn`,
none of 298 was lost or delayed in the gate. The ledger keeps a new host's date until its deploy has been judged. With a quarter of
2,000 hosts replaced, the patch went from 202 to 223 ms of CPU time and ten scrapes from 732 to 815 ms. With 10 hosts neither rose. The load was 42.

## One new host, and none

One new host counted as an ordinary move unless the inventory's `version` followed deploys, so a hotfix that had reached one host was rolled back. That exception is gone:
one new host that shows no errors holds the rollback, and pages. Its cost is a page where a bad deploy spares one instance and that very one is moved. The checker no longer
requires that rollback. `test_errors_that_spare_the_new_hosts_are_paged` has the case.

A `bench --hosts-only` run (seed 9202, scale 0.15) then rolled back a hotfix all the same. Its first host came a moment after the old hosts' errors began, so while silent it was left out,
and nothing announces a healthy first sample. Now a silent new host holds the rollback, unless it replaced one that was firing: that one's first sample is announced.
Holding for every silent host was tried. It broke the promise that a bad deploy is rolled back while its instances are replaced. [The counts](holes-in-a-history.md#counts) have the cost in time.
`test_a_host_that_replaces_one_which_had_not_fired_is_heard_before_the_rollback` has the case.

That rule then withheld 20 of 443 rollbacks in a hard storm, each because the one instance that a bad deploy had spared was moved. The benchmark moves failing services far more often than
a fleet does, but an ordinary move is meant to leave other actions alone. So a lone new host no longer counts if it replaced a well one after the errors began: a well host in a well host's place is no news.
A move between the notice and the errors still pages, since that is the hotfix's log. `test_a_well_host_that_is_moved_after_the_errors_began_holds_nothing_back` has the cases.

If the old hosts complete their runs before any host has changed, the log is that of every bad deploy in place. Waiting would lose all of those to save a rare hotfix, and a wrong
rollback pages `no better` within a minute. So the gate acts, `galewatch init` warns of services that list only `hosts`, and the manual states the limit.

## No fix for a hotfix that has reached no host

`tests/replica/causes/test_hotfix_or_bad_deploy.py` plays both stories: a bad v2 that arrives a second after its notice, and a good v2 that is a minute away when v1 fails.
Their logs are equal, event for event, up to the rollback. Waiting tells them apart only once the hotfix arrives, and a pipeline may take any time. So a rule must act in both or in neither.

The one other thing that could date the arrival is the inventory's `version`. A rival rolls back only once that names the new version (`experiments/undecidable_deploys/unconfirmed_version.py`).
With `--calm --seeds 22901-22906`, one run each, the guilty deploys missed went from 0 of 42 to 42 of 42. That follows from the benchmark's inventory, which does not follow deploys. But nor does a static file,
and one that does may lag by 15 minutes, so its silence proves nothing.

Acting stays the default, as the lesser harm. The wrong rollback needs v1 to begin failing between the notice and the arrival, and it asks for the version that is still running. `no better` pages a minute later,
and the hotfix stays when it is deployed again. The second test in that file holds those two. The expected failure is `test_229_*` in `tests/known_bugs/test_no_full_fix.py`.
