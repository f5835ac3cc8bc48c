# 385. One full-size run ended with a broken promise

Found while timing 0.7.0 beside 0.6.0. At commit 8f5b6f3, one of three runs of `galewatch bench leader-killed --duration 60 --seed 7103` printed
`promises=BROKEN`. Only the last 2,000 characters of its output were kept, and they did not name the check.

**That run could not be repeated, so its own cause is not known.** RUNS

**What was found instead.** The same command at `--scale 0.5 --seed 7107` broke `NEED_DECIDED` in both of its runs at 8d92fd6, on one rollback. A storm
ends at 30 s, and a service's scrapes go from 1 s to 10 s apart. Its deploy comes at 35.6 s, and replaces both pods before their next samples. So five samples of
each seem to be outstanding, enough to make the old version a failing one, and the gate [waits two minutes](../docs/rollbacks.md#verdicts) for them.

The checker was wrong to require the rollback. It has the same rule, but its sieve had dropped every sample of the old pods, since they were healthy to the end.
It now keeps each series' last samples at a deploy or an edit, and passes that record.

This fits the first report: a fast host, no wrong action, and 0.6.0, which does not wait, passing. But seed 7103's rollouts, replayed in virtual time, did not show it.
Nor did 14 small fleets at 8f5b6f3 with each producer stalled at the failover.

A second wrong failure showed in an overloaded run of seed 7103. A need escalated, was blocked for a moment by a drain, and was then owed a new decision within 15 s, though an
escalation is reviewed only after 10 s and has 13 s more. `NEED_DECIDED` now takes the escalation for its decision, and `NEED_MET` still fails such a run.

**So that it cannot be lost again.** The last line of `bench` now ends with `broken=CHECK:COUNT`, and that of `check` and `chaos` names the checks. A failed run's folder is kept.

`bench` also gave up with "no majority named a leader" on a busy host, since it waited for a status only as long as a status waits for a slow process. It now waits 3 s.

**Test.** `test_no_rollback_is_owed_while_the_old_pods_last_samples_are_awaited` in `tests/check/test_instances.py`.
