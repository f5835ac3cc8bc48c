# Review of the checks that changed for rounds

A model-run reviewer that wrote none of them read these changes against the history, up to commit a0479212.
**Two are weaker without need.** Neither hides a fault of the product. The verdicts come from reading, unless they say that something was run.

## Weaker without need

| change | reason | smallest repair |
|---|---|---|
| The checker's `_open_words`, beside an old pod | `has_failed` counts a named pod with no version that has fired since before the deploy, though [the manual](../../docs/rollbacks.md#what-runs) gives it the older version. With one such pod, two well and three silent on v2, the gate rolls v3 back to v2. The checker required that before, and now does not | Leave out of `has_failed` each member that `is_named`, has no `version`, and whose history `may_fire_before(*start)`. Tried: the rollback is required again, and `test_stories.py` and the 58 mixes below pass |
| `test_later_release.py` compares holds without `prefix` | Only a recovery raises a prefix, but it is ignored on all four ways to upgrade. An upgrade that lowered it would let a late `release` lift a newer hold | Ignore it only for `from_a_backup`. Tried: the other three pass with it compared |

## The checker

| change | verdict |
|---|---|
| `_open_words` doubts silent instances beside a failing one | Stands, but for the old pod above. On 58 mixes of up to three failing, well and silent hosts each, the gate took and the checker required exactly what the manual says |
| It leaves silent instances out of the count if some were well and none failed | Stands: whatever that excuses, the manual calls unknown too |
| It does not forbid a rollback to such an unknown version | No weaker than before, but short of the manual: the checker would not see bug 624 return. `test_silent_instances.py` would |

## Rounds in the gate

| change | verdict |
|---|---|
| The rig ends each routine record's round with a tick | Stands: the leader does the same. Rounds of several records are in `tests/gate/test_rounds.py` |
| Gates restart only where no record waits | Stands: no seal falls in an open round, which has a test. Whole checkpoints are still compared |
| `Members` steps a failing round record by record | Stands: it does what the gates do, and no assertion changed |
| Offsets and counts that allow for a tick | Stand: they name the same entries |
| `formats/checks.py` compares holds without `prefix` | Stands: only after `recover`, and `test_late_lifts.py` holds the raised prefix |
| `test_converting_0_4_0.py` ends the claim's round | Stands: the first claim must still fail, and the second succeed |
| `test_bad_sectors.py` sends 115 batches | Stands: it still waits for the file that begins at entry 201, and checks every batch |
| `test_real_servers.py` asks again | Stands: each answer must be within the limit, and each server must cut one short |

## Rounds in the log

| change | verdict |
|---|---|
| The scripted stage saves unlimited rounds | Stands: it never had the door. `test_rounds.py` and the simulator pace writes |
| Three tests of the server's door are replaced | Stricter: order, opening by itself and pacing are tested in the core, with exact times. A read may now wait half a round, by design |
| A routine record stands in for an order | Stands: a majority first is still asserted, and orders have their own test |
| `== index` became `>= index` | Stands: a tick follows, and exactly two followers must still hold the entry |
| "No heartbeat" became "no heartbeat reply" | Stands: only a reply could confirm the read |
| `test_serial_senders.py` is rewritten | Stands: it has exact counts for the new rule, and overlapping requests still wait |
| The feeder's fixture is gone, and fakes follow new arguments | Stand: no assertion changed |
| The simulator's `lull_s` is 0.1, and rounds are drawn | Stands: no fault or limit was eased, and one invariant and two required branches were added. Old seeds tell other stories, so their bugs rest on the scripted tests |

## The arbiter

| change | verdict |
|---|---|
| Planted bugs name new places, and one negates tickets | Stand: the same faults, and the same errors are expected. Not run here |
| `test_rollouts.py` counts calls of `traces_at` | Stands: one call is one slot, and the lower bound shows that it counts |
| `test_budgets.py`, `test_reconfiguring.py` and `later_release.py` follow moved code | Stand: the same values are asserted |

## The harness

| change | verdict |
|---|---|
| The test of two shards | Stricter: it keeps both assertions, and adds TLS, usage and rollbacks |
| `bench` follows decisions on five machines, not ten | Weaker, with need: the watcher would be the lag. The manual says so, and `chaos` follows all |
| `chaos` draws only processes that a machine has | Stricter: the draws that are gone did nothing |
| `--program` is judged by that program's checker | Stands: rules differ between releases, and this build's runs are judged as before. Such a pass says nothing of this release's rules |
| The feed may differ where two events tie | Stands, as described: no incident or time moves. Not compared here |

## Bugs 624, 638, 680 and 700

| change | verdict |
|---|---|
| 680 requires a password to be sent, not refused | Stricter: the header's bytes are asserted, and the runner logs in with `blåbær` |
| 638 moved to `test_damaged_answers.py` | Stricter: it requires the true answer, not just another than `{}` |
| 624 moved to `test_silent_instances.py` | Stricter: 42 cases assert the verdict, and seed 302 must satisfy the checker |
| `test_disagreements.py` relabels one seed and adds two | Stands: all are strict expected failures, and the one that left now passes elsewhere |
| `histories.py` has `silence` | Stands: it allows a page only with that option, and its eight seeds must be right |

## Afterwards

Both checks that were weaker without need were repaired as proposed.
