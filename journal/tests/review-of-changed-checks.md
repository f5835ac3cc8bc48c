# Review of the checks that changed for 0.7.0

A model-run reviewer that wrote none of them read every change since 0.6.0 to an existing test, the checker or the simulator, up to
commit 79127eb. No seed was changed and no limit was raised. The tests are as strict as they were. **The checker is not.**

## The checker

The same records, made by this release's gate, were judged by three checkers. They come from `tests/check/rehearsed.py`: seeds 9000 to
9079 with hosts, and 9000 to 9159 with instances.

| | 0.6.0's | as changed | after this review |
|---|---|---|---|
| Required actions, with hosts | 1,109 | 1,069 | 1,070 |
| Required actions, with instances | 1,637 | 1,508 | 1,534 |
| Of those, `rollback_deploy` | 156 | 87 | 101 |
| Of those, taken by the gate | 129 | 84 | 97 |
| Seeds that fail, of 240 | 56 | 9 | 9 |
| Bad rollouts of the fleet's script that call for a rollback, of 52 | 52 | 39 | 52 |

| change | verdict |
|---|---|
| No rollback is required while the old version may be unknown | The rule is right, but the checker doubted far more than the gate, and `tests/fleet/test_rollouts.py` failed. It no longer waits for instances that were never ready or were not yet due. **Partly restored:** it still requires 32 fewer of the rollbacks that the gate takes |
| The same rule, in the gate | The gate does not take 27 of the 156 rollbacks that 0.6.0's checker requires, in these runs of heavy churn and lost samples. They were not traced one by one |
| Fired and then silent counts as failing; a lagging inventory is no deploy; replaced instances may count | They follow the manual. The last allows more answers than before |
| A run goes on through samples that only lag | As strict: one answer is still required, and a new test has both sides of the limit |
| Shared budgets, and departed targets' places in timed budgets | Stricter |
| A refused rollback does not count against one with other parameters; a person may retake a half-undone action; an expired approval's veto goes with its target | Looser, and each only as far as its documented rule. Their counts were not taken separately |

The checker was changed to follow the gate, so on these points it is not independent of it.

## The simulator

| change | verdict |
|---|---|
| The ambush before a call strikes after the permit | As strict. Before the permit, the new check would hide it |
| A simulated gateway collects no garbage; streams have `get_protocol` | No check is affected |
| Split replays also wait at a patch that brings a target back | It allows fewer orders of shards, which the design now forbids. Its planted bug is still caught |
| Planted bugs refitted to new text | Those of the simulator are caught. That of `tests/chaos` was only read |

## The tests

| tests | verdict |
|---|---|
| They asserted a bug, and now assert its absence: `test_names`, `test_archive`, `test_releases`, `test_suspects`, `test_model`, `test_conditions`, `test_configuration`, `system/test_recovery` | As strict. The last two gained an assertion |
| Only a signature, a name or a stand-in's field changed | The same assertions |
| `executor/test_core` shows a copy of the action; upgrades also run beside 0.6.0; bodies also in lz4 | Stricter |
| `test_following` and `evidence/stage.py` take a step before they compare | Slightly weaker: verdicts are no longer compared between steps, where none is read |
| `test_rollouts` counts traces, and waits 1 ms between notices | The same bounds, but a changed workload. Notices at one instant are no longer counted |
| `test_shares` lets its gates go before a large body | The wait is new behaviour, and has its own test |
| `executor/test_cluster` waits until ready; a new test in `test_why` uses another host | The same assertions |

## Failing seeds

`system` 1262 and `changes` 15000731 were a bug in the gate: an old version's first samples, dated after the next notice, made it
"no better". Commit b50742c mended it. Then 40 further seeds of both kinds passed, and 40 of `system` from 700.

Seed 9053 of the rehearsals was [bug 358](../bug-358-a-shrunk-service-goes-back-to-a-failing-version.md). Nine more are bug 374, and were not
traced to either side:

| seeds | the checker says | on 0.6.0 |
|---|---|---|
| 9018, 9040, and 9143 with instances | A rollback was not admissible | They fail too |
| 9101 with instances | The same | It passes |
| 9052, 9071, and 9029, 9141 and 9154 with instances | A required action got no decision | They pass |

## Planted bugs

Changes to the product give each seed another story, and the hunts had drifted to as many as 222 seeds, or 7 minutes.
Fourteen now use a storm from `tests/simulation/aimed.py`, and were caught by seed 1.

- An aimed storm for "keep the session of a worker whose groups moved" did not work. It caught the bug at seed 2, and on a later commit not in
  10 minutes. That bug is still hunted among random changes, and may take long.
- "Call under another executor's claim" was guarded twice: a restarted executor now calls before it has opened its actuator, so nothing was
  sent. The planted bug removes that too.
- "Serve decisions from the local gate alone" never touched the list of decisions, in 0.6.0 either. It is now two bugs.
- Twice a hunt ended on a check that has nothing to do with its bug. A hunt accepts any failure that the seed lacks without the bug.

The reviewer wrote these storms and the checker's tightening, and nobody else has reviewed them.

## Not done

A missed or late action still fails neither `check` nor `bench`. The record cannot tell a slow reasoner from a starved process, so that
rule would fail runs at random on a busy host. `tests/known_bugs/test_checks.py` shows this and the other gaps.

## The second review: 8d92fd6 to db63571

A model-run reviewer that wrote none of them read every change to the tests and to `lab`, declared or not. Where a row gives no run or count, it was only read.

| change | verdict |
|---|---|
| `NEED_DECIDED` takes an earlier escalation for a need's decision | **Not justified as written.** An escalation of any age excused it for good, and tests on real processes forgive `NEED_MET`, so nothing failed them. It now stands only until 15 s after its review is due. A new test failed before that. Nobody else has reviewed this |
| `MAJORITY`: three zones overturn a dismissal after 8 s (bug 384) | Looser, and justified: models of three zones must be able to decide. Two machines and a majority of those heard are still needed, and one no still stops it. The old expected failure still fails, but its story passes once the second group votes |
| `MAJORITY`: a removed machine's votes end | Justified: its old votes are promised not to count. Its ayes go too |
| A veto, a budget's place and an excuse end only on samples | Justified: only a healthy reading is a recovery, and an excuse takes a well minute. Between a deploy's reset and those samples either answer passes |
| A notice supersedes a rollback by its date; a returned service is new | Another single answer, which the promises give |
| Pods of doubtful version, two instances with a small share, a silent labelled series after a reset, samples awaited at a deploy | Looser. No promise settles these, so either answer passes, and the checker is no independent witness there |
| A half-undone action is taken again; an overruled one ends an earlier one | It follows the gate. Both can now require an action, and no doctored record tests them |
| The demo and tests on real processes forgive `NEED_MET`; chaos tests also `MISS_PAGES` and `SCRIPTED` | As strict as before, since all three are new. But no chaos test fails on an action against the script, and the demo says "kept" above a line that counts late actions |
| The simulator ignores no check; hunts need the named failure; `NEED_MET`, labels, retractions | Stricter. The widened patterns still accept less than "any failure" did |
| `tests/evidence/histories.py` passes unlisted names, and retracts their samples | As strict. On today's gate, in seeds 0 to 650, the old harness gives 640 right and 11 paged, and the new one 651 right. Neither gives a wrong or a silent one |
| Expected failures removed for 146, 157, 158, 199, 231, 368, 371 and 375 | Fixed as far as they went: the old tests pass unchanged |
| That for 383 | It still fails. It wanted a cause named with no past to name it from. Its successor requires no vote, no rollback and a standing page. Justified |
| That for 190 | It still fails, and its successor asks something else: a slot for each rollback. That an unrelated need waits behind 1,500 others, as it still does, now has no expected failure |
| That for 350 | Stricter, with 8 s for 15 |
| A fact outlasts its stale marker by two minutes; a resolved alert needs a host that was heard throughout | Other answers, on the side of not acting. The backlog test can still fail: a fact that is 124 s old counts |
| `test_rollback` no longer asserts that tending finds nothing | Justified by bug 392. A test of the gate now drops news of the agent's own undo, though only of a drain |
| The gateway's pauses lose their tests; secrets must be absent; events are stored with no gate; lifts give a prefix; `test_peers` | They follow a fix, and are as strict |
| Not declared: `bench` waits 3 s for a status; `free_port` holds its number; a chaos test names `RUNS_ONCE` | No check of the product is looser |

### The claims that no fix is possible

| bug | verdict |
|---|---|
| 232 | It holds. The dependency may have failed with no other sign, and the slot closes and pages in time. Its test passes on the old code too, so it shows a limit and no fix |
| 229 | **Not shown.** No answer is right in both stories, but not acting and paging is safe in both. That would not cost "every rollback": in both stories the hosts change after the notice. Paging only then was never tried |
| 109 | It holds for what members alone can read. **Not shown with Kubernetes:** its objects outlive the snapshots, and their label holds a fence and an action's hash, which could be compared with the log before a write. Nor is it fixed "wherever something outlives" them, since an action can start before the check ends |

### Failing and fragile tests

Of 16 fresh seeds of `simulate system` one failed, which is [bug 432](../bug-432-disputed-heir.md). No test was seen to fail now and then. These could, on a starved host:

- `tests/demo/test_demo.py` now fails on `SCRIPTED`, which the chaos tests forgive because late samples can break it.
- `tests/bench/test_commands.py` forgives a late action, but still requires that none is escalated.
- `test_a_late_lift_spares...` needs three requests within 60 s. Two new Kubernetes tests wait 30 s where others wait 120.

The reviewer's own change to `NEED_DECIDED` was read by someone else. It only narrows an excuse, and its test has a case on each side of the bound.
The expected failure of bug 190 that had been replaced is back, in `tests/known_bugs/test_unrelated_needs.py`.

The test of bulky senders changed for bug 417, and was read by someone who did not write that. **It is looser**: one change of leader, and one resend, are now allowed
when senders fill every link. The limit of 1 s stands, with the resend in it. No promise forbids that change, and a leader cannot tell its own narrow link from everybody's.

Three more changes were read by someone who did not write them:

| change | verdict |
|---|---|
| The checker may judge a failing pod that left in the place of a new one with no whole run (430) | Looser, and justified. R3 forbids going back to a failing version, and the rule needs every other instance to be failing too. The old answer is still allowed, so it does not require the new one |
| A worker that nobody lists is heard again (416) | Looser than for an hour before, and as in 0.6.0. Bug 236's expected failure covers workers again |
| The planted failure to stand down moved with its code (393) | The same bug, in the simulator's list and the chaos runs' |

## The third review: 604e761 to 83beac0

A model-run reviewer that wrote none of them read every change to the tests and to `lab`, declared or not. "Caught" means that the fault was
planted, and the test failed. Other rows were only read. Nobody else has reviewed what the reviewer added.

| change | verdict |
|---|---|
| The checker doubts a deploy whose new hosts disagree (229) | **Looser, and justified:** the old one required rollbacks where the gate rightly pages. In four dense scripts with only hosts it requires 33 rollbacks for 39, and the gate takes all 33. Forty rehearsals require 480 actions, as before. As proposed, one moved host excused any verdict: now it must be a rollout's, as in the gate (`tests/check/test_new_hosts.py`). It still allows more than the gate for a silent new host, and never forbids the rollback |
| After a restore, an action may be `unknown` and a call may lack its claim | **Too wide.** Now not an action that was done before the cut, nor a call from before it (`tests/check/test_restores.py`). 16 `disasters` and 10 `upgrades` seeds pass |
| After an upgrade from a backup, decisions past the last mark count as lost | Justified: the marks that released them were in the lost end |
| Restored and discovery runs are judged; five more hunts; three trial stories | Stricter. Discovery's patches come from the log, so only the comparison with the source is independent |
| An heir runs the version after its patch (432) | Another single answer. The old order is caught |
| A version that spikes kept from healing is passed over (157) | As strict: one answer is required. It changes one story in 10,000 |
| A successor that never stated a fact does not end it (359, 382) | Other answers, on the side of not acting. Caught: ending it on silence, without silence, never, by a backlog, and under any labels |
| A probed instance keeps its host (438) | As strict about the harm. Caught |
| The ration's constants (433, 434) | **Looser.** A slow gate may be 6.3 s behind for 1.2 s, and for notices only three times slower for four. That is the price of the promised burst. The bounds followed the constants, and are now numbers. A doubled credit and a larger share are caught |
| No change of leader when every link is full; orders during a wait for the gate | Stricter. Both caught |
| The expected failures of 355, 359, 365 and 372; `NO_INSTANCE` in `test_naming` | The old stories are passing tests, or narrower ones. For 372 the old one had no labels in its log. 355's page is caught |
| The checker for 439 | Stricter, but **no test held it.** `tests/check/test_half_undone.py` now does. The gate's test catches its fault |
| 419's test | It caught no room at all, but **not room given at once**. Now it does |
| 443's test | As strict. Caught |
| The stand-ins of 104 | As strict. Caught: offers that count, and binding at two |
| The stand-in of 125 | It caught archiving past one seal or both, but **not before the first**. `test_segments_stay_on_disk_until_the_first_seal` does |
| Timed budgets and rates run from an action's end (450) | Stricter: it fails the earlier gate in 11 of 40 rehearsals that passed. On today's gate it requires 469 actions for 471, and none fails |
| Only the older of two needs opens a slot (449) | As strict. The need that loses its place is now the case with a person |
| The planted reversal of queues, refitted for 449 | **It crashed the gate** in ten of the first eleven seeds, which does not count as caught. It now removes from a queue without a search, and is caught at seed 20 |
| Claims wait for the start check (109) | **Nothing failed if the log ignored the check**, since it mostly wins the race. `tests/log/archive/test_start_check.py` now goes through the log's own write path |

### Timing

| test | what could fail it on a busy host |
|---|---|
| A removal waits for a majority | It waited for the rosters' files, but supervisors read those 0.1 s later. It now asks the supervisors |
| A repeated removal; a forgotten action's page | One try. They now wait |
| No action gets ahead of a worker's memory | Its stand-in might not listen yet, and is now waited for. It still has the product's 5 s to answer |

Not traced: in those four scripts, run in one process, the checker finds seven or more throttles late or missed in each. The one that was also run at 604e761 has seven there too.

## The last changes

A model that wrote none of them read each, and ran none.

| change | verdict |
|---|---|
| Four tests of successors, and the expected failures of 359 and 363 | As strict, or stricter |
| A stop past paused gates (479), `away` (109), kinship (465), a busy API server (482) | As strict, or stricter |
| Series numbers across restores (227) | It demands no refusal, but asserts the harm itself with forced equal tags |
| Two tests of a late resolved (486) | **Weaker.** Their old histories are what real Alertmanager peers send for an alert that has ended. [486](../bug-486-pair-of-alertmanagers.md) states the cost, and [496](../bug-496-old-resolved-in-the-next-test.md) narrows it |
