# Bugs 231 and 232: wrong, missed and late rollbacks in outages (partly fixed)

**Found by** the project's own benchmark and audit, and admitted in the manual.

## Fixed

- **One faulty host of two excused a deploy that failed on both.** Half of the hosts had to be accused, even when the rest were seen to be
  sound. Now more must be accused than cleared. Test: `test_faulty_hosts_excuse_no_deploy_that_fails_on_as_many_sound_ones`. It
  was reproduced in process, and the rate of one in 14 at full size was not measured again.
- **Slots were escalated for the time that the cluster was down.** After a gap of over 5 s between leaders, an open slot has 10 s more.
  Test: `test_a_slot_is_not_escalated_for_the_time_that_the_cluster_was_down`. The loss of all five in a storm was not run again, and
  its five missed actions were not traced. The clock has one more field, with a default.

## Scores

`python benchmarks/causes.py --rare --size middling --seeds 2601-2618`, on seeds that played no part in any choice. "After" has the fixes
of bugs 173 to 175 and 195 too. It is one run of each, in virtual time.

| | innocents rolled back | guilty missed | outages named by no page | rollbacks' p99, of those taken |
|---|---|---|---|---|
| Before | 2 of 1,248 | 2 of 234 | 14 of 71 | 8.8 s |
| After | 0 of 1,248 | 4 of 234 | 10 of 71 | 9.3 s |
| Before, with `--storm` | 8 of 1,257 | 6 of 313 | 10 of 71 | 6.6 s |
| After, with `--storm` | 9 of 1,257 | 8 of 313 | 8 of 71 | 8.9 s |

So the storm's scores are no better, and more guilty deploys are missed. All five new misses wait for a dependency that fails after a
deploy of its own, which is the price of [bug 174](bug-174-deployed-dependency.md). Here a rollback heals nothing, so they wait to the end.

On real processes, `galewatch bench storm --scale 0.1 --seed 2701 --duration 90` missed or escalated none of 240 required actions, at a p99 of 2.1 s.

## Still open

- **Innocents.** In the four that were traced, a rack's outage spread over 6 s, and neighbours had sent healthy samples since the service
  began to fail. The same can happen when dependants show an outage before their dependency. Only holding every rollback for that long would tell. That was not tried.
- **Unnamed outages.** In the storm's eight, each deploy was excused, and the replicas blamed another failing dependency or the fleet, which a page named. So a person is told, of the wrong cause.
- **A yes waits for a quiet dependency.** With one that reports every 30 s, the slot was escalated and paged after 13 s, and the rollback came 29 s after the errors began.
  Until that sample the evidence cannot tell.

`tests/known_bugs/test_causes.py` has the first and the last.
