# 385. One full-size run ended with a broken promise

Found while timing 0.7.0 beside 0.6.0. At commit 8f5b6f3, one of three runs of `galewatch bench leader-killed --duration 60 --seed 7103` printed
`promises=BROKEN`. Only the last 2,000 characters of its output were kept, and they did not name the check.

## The gate waited for samples that were not due

The same command at the same commit broke `NEED_DECIDED` in both runs at a load average of about 20 on 32 cores, on one service. Five runs at 36 to 82 had kept every promise, as that checker saw them.
The first record is lost, so it is only likely that it was the same failure.

A service's two pods each sent one healthy sample, and were replaced 5 and 7 s later by a deploy that failed. It was never rolled back. With one sample a series has no
known interval, and the gate took that for 0 s. So a whole run seemed to be outstanding, and the old version was unknown.

**Fix.** Commit 245e293 had mended it meanwhile: an unknown interval is the usual 15 s. That service's entries from the record give no decision at 8f5b6f3,
and a rollback within a second now.

**Test.** `tests/check/test_first_scrape.py`, which fails with that one line undone.

## Two wrong failures of the checker's

- **`--scale 0.5 --seed 7107`** broke `NEED_DECIDED` in both of its runs at 8d92fd6. A storm ends, and a service's scrapes go from 1 s to 10 s apart. A deploy 5.7 s later
  replaces its pods before their next samples, so the gate rightly [waits two minutes](../docs/rollbacks.md#verdicts) for five of each. The checker has the same rule, but its sieve had
  dropped all samples of the old pods, which were healthy to the end. It now keeps each series' last samples at a deploy or an edit, and passes that record. It still fails the one above.
  Test: `test_no_rollback_is_owed_while_the_old_pods_last_samples_are_awaited`.
- **In an overloaded run** two needs that had escalated were blocked for a moment, and then owed a new decision within 15 s. An escalation is reviewed only after 10 s, and has 13 s more.
  `NEED_DECIDED` now takes it for the need's decision, and `NEED_MET` still fails such a run. Test: in `tests/check/test_misses.py`.

## So that a failure is not lost again

The last line of `bench` now ends with `broken=CHECK:COUNT`, and that of `check` and `chaos` names the checks. A failed run's folder is kept, as before.

`bench` also gave up with "no majority named a leader" on a busy host, since it waited for a status only as long as a status waits for a slow process. It now waits 3 s.

**Failed attempts.** Fourteen small fleets in virtual time, with each producer stalled at the failover, showed nothing. Nor did seed 7103's later rollouts: the failover played no part.
