# A newcomer reads 0.10.0

A model-run reader who was new to the project did two things. It followed one event and one action through `docs/architecture.md` and the code, before it had read any journal.
It then reviewed every change to an existing test and to the checker from `7efb93b6` to `938c37a1`, none of which it had written.

## One event and one action

Every file that the page names exists, and the steps come in the order that it gives. The reader read six files of that way whole or nearly so, and the others by their docstrings, opening a function where its docstring was not enough.

| Where | What could not be followed | Now |
|---|---|---|
| The page's start | *Member*, *zone*, *group* and *worker* were used before they were explained | Each is explained where it first appears |
| The nine steps | *Need*, *dealer*, *shard*, *decider*, *commons* and *round* came before their sections. "Steps the condition to firing" and "counts the drain" said little | Two lines introduce the parts, and the steps say what is counted |
| The code of steps 3 and 7 | *Fold* and *pass* are on every screen, and neither the page nor the glossary explained them | The page defines both |
| Step 7 | "A second gate has logged the same result": a gate logs a digest, and any two may match | It says so |
| Step 8 | **The page and the code disagreed.** `dispatch.py` was said to offer an action "half a second apart, or more if the gates lag". It offers it to all zones at once. The turns are in `executor/core.py`, and have no term for lag | Corrected |
| "Otherwise the slot closes" | The page's first use of *slot* | Defined there |
| 32 docstrings in 11 files | Each gave a caveat, and left out the job: "It waits for no barrier", "For shards with no watches", "Or never will", "Of a job that has nothing to do now" | Each says what its function does, and then the caveat. The syntax trees are the same but for docstrings |

The modules' own headers were the best guide, above all those of `slots.py`, `cases.py`, `leader.py` and `executor/core.py`.

These were left, since they need renames or more time:

- *Round* is the log's round, a round of heartbeats, and a round of votes. *Reserve* is a gate that marks late, a replica that is called late, an executor with no group, and spare disk. *Turn* and *ticket* have several meanings too.
- `Grounds`, `Basis` and `footing` sound alike, and name three things. `_obey` in `slots.py` takes the commons' ruling, where "obey" elsewhere means a person's order.
- Docstrings of the same elliptic kind remain, on this way and beside it. `ShardNeeds._review` and `Slots._await_votes` can be read only with the tables of `watches.py` and `cases.py` at hand.

## Changed tests

Tests that were only added, and changes that only follow a renamed import or attribute, are not listed.

| Change | Verdict | Why, and what could slip through |
|---|---|---|
| `test_slow_loading`: workers whose feeder fails keep their count of steps | **Weaker** | A real process does keep its count. But the model also adds a step every second, and a real worker counts no step that fails. So the test now covers only a feeder that delivers and then fails. In that model with no steps, the roster puts all 840 groups of the zone on its log member after 64 s, as it does in the old test's scene, where they used to stay. That follows from the fix of 3702, and the zone would otherwise cast no votes. No test shows that a large fleet's member can bear it |
| `test_slow_loading`: a supervisor vouches for a silent worker | As strict | The model follows the product, and `test_children.py` shows that nobody vouches for a stopped child |
| 3701 and 3702 become plain tests | Stricter | 3701 allows 5 s, where it allowed 6. 3702 requires a move between 55 and 70 s, where it allowed 120. But 3702's worker is now one that gets no further. One that keeps taking steps keeps its groups, and what is left of that is bug 3820 |
| `test_hangs` | As strict | For a while it hung no separate decider, though large members run three. It now asks for two, and expects the same twelve processes as before. A lone decider within the commons' process is not hung |
| `test_turns` | As strict | It pins a new schedule by exact counts: two of the second group before the symptom fires, and all five after. It does not pin what that costs in time to decide |
| `test_weeks`: `RECENT_MAX` is 1 | As strict | Without that, both seeds fail on the new cache of 256 values, which is still filling. Other bounded tables are shrunk in the same way, and a cache that never emptied would still fail |
| `test_ladders`: a shadow admits the next shadow | As strict, for a new rule | The feature was asked for. It also asserts that both are shadows, and that the real restart is `done` |
| 3260's expected failure | As strict | The old scene, two samples for each label, is mended, and `test_endings.py` has it at three rates. The new scene is what is left, has a passing control, and matches the known issue's row |
| 3660 to 3662, 3720, 3721 and 3363 become plain tests | As strict or stricter | The same scenes, most with more cases. After a pause, votes must be fresh from second 26, where the plain test had 35 |
| 3564 becomes a plain test | Weaker, by the checker | The gate did not change, and the checker now allows it. See the lags below |
| `test_admission`: a delay that is no queue | Stricter | Nothing may be refused, where the rate only had to double. The run is 20 s for 40, but at 40 s nothing is refused either |
| The admission model reports how busy the gates are | As strict | No limit was loosened. The model's share is exact and prompt but for one test, and other tests pass a constant 1.0. So a real gate that misreports its share passes here, and only `test_busy_share.py` and `test_idleness.py` would catch it |
| `test_patch_answers` | As strict | The call lost an argument, and the answers are compared as before |
| `test_placement` | As strict, for a new layout | It pins three deciders, and the commons on the member |
| `test_api`, `test_docs`, `formats/checks.py` | As strict or stricter | The same comparison with a new table, more indexes, and the report of old data |

### Stored transcripts

**No decision that a released version had stored changes.** The three logs were recorded by 0.10.0's own code, under rules 10, and no release has `tests/stored_logs`. No stored folder of a release was touched, and `tests/formats/test_0_9_0.py` passes.

| Transcript | Difference |
|---|---|
| `rehearsed-shadows-ladders-1053` | With numbers masked, it gains eleven decisions, all about the ladder's second step, and no other line differs. Later decisions and actions are renumbered, and so the log was rewritten too. None of the eleven is an `act`, since the log has no votes for them, so this log does not pin a shadow that climbs. `test_shadow_ladders.py` does |
| `rehearsed-ladders-items-734` | No decision differs. `no label fix2` pages 25 s sooner, and some pages' deliveries differ |
| `simulated-holds-0` | No decision differs. One `crowded` page is added |

A cluster that runs an earlier build of 0.10.0 with a ladder in shadow would disagree with this one. No release did.

## The checker

| Change | Verdict | Why, and what could slip through |
|---|---|---|
| Kept readings, folds with late samples, and the short cut for a budget's room | As strict | In 84 fresh random lives, each answer was compared with the one worked out afresh: 15,385 readings, 62,684 budgets and 24 late folds, with no difference. The last count is thin |
| Versions start at the last rollback; bisection; `share_of` | As strict | The same arithmetic, by reading |
| One look for each lapsing series; a departed host's samples keep the readings | As strict | The verdicts and counts of 60 lives are the same with and without them |
| Clock bounds | Weaker by what was measured, and only with several load machines | The allowance was always 0, which assumed equal clocks. It is now half the measured width, summed over the two worst machines, and a record is refused if that is over 0.25 s or was not measured. It applies to the first machine's own requests too, so a reordering within it passes |
| A dismissal while blocked counts at each no | **Weaker**, and since narrowed | Four noes excused a miss for the rest of the episode. In a doctored record where all five replicas then said yes, and the gate never acted, `NEED_MET` failed before the change, and was excused after it. A dismissal with a decision was already treated so. A miss that lasts must still page |
| No page is owed for an undo or a step if an earlier kind is in shadow | **Weaker**, and since narrowed | It went by the kind's mode, and not by whether the action was a shadow. In a doctored record with a real drain, `drain_host` then put in shadow, and an escalated live undrain with no page, `ESCALATION_PAGES` failed before the change, and passed after it |
| Lags: every history that a lapse allows | Weaker, narrowly | An action may come once any history has stopped waiting, which was 9 s sooner in its test. It needs a series that may have been clear, and that lapses between two late samples |
| One item's dismissal counts for the others | Weaker, as the manual says | A miss of another unit is excused while that dismissal stands |
| A rollback in shadow may cite a look-alike after a shadow | Weaker, for shadows only | Any wrong `unless` passes on that service while the kind is in shadow |
| A shadow that others' shadows blocked; a rival step after a shadow | Weaker, narrowly | A missed shadow in that episode, and an undo beside such a rival's symptom |
| Old lines in a pattern's window; old samples and a silence | Weaker, narrowly | Either count passes, and a silence may begin later |
| Doubts that stay: a departed host's place, a veto never cast, a repeat's reset, another series' healthy run | Weaker, narrowly | Each allows both answers where the record fits both |
| A wait for approval of under a second | Weaker by a second | Both sides are tested |
| Modes with selectors | New | `QUIET_SHADOW` is judged only for a kind that is in shadow everywhere, so a page for a shadow under a selector passes it. `tests/gate/trust` covers that |
| An approval's expiry; a wait across a change of mode; a service that fails in another rack; a run across a move; `no better` before a shadow step | Stricter | Each allows less, or requires one more page |

Counts on the same 60 records, of seeds 9000 to 9059 with 200 s each. A third had mixed options, half had instances with labels, backlogs or holes, and the rest had shadows and ladders:

| Checker | Checks judged | Required | Missed, all excused | Broken |
|---|---|---|---|---|
| `7efb93b6` | 147,264 | 327 | 3 | 0 |
| `938c37a1` | 147,263 | 327 | 3 | 0 |

The one check fewer is a `LIMIT_PAGES` in a life with backlogs, and was not traced. The 301 tests of `test_checks_can_fail.py`, `test_cost.py`, `test_false_alarms.py` and `test_modes.py` pass.

**Limits.** Only the two leniencies in bold were shown with doctored records. The others were judged by reading. The lives had no modes with selectors, and no test on a cluster was run but for the upgrade's.

## Two excuses narrowed

After the review, the reader changed the checker in two places. **Nobody else has reviewed these changes.**

| Excuse | Now | Test, which fails without the change |
|---|---|---|
| A dismissal while the need was blocked | It excuses nothing if at least four replicas had answered, all their last answers were yes before the action became right, and none said no again in time. Four yeses beside one no still leave the excuse | `test_misses.py`, with three yeses and with five |
| No page for an undo or a step after a kind in shadow | That kind must also have had a shadow on the same target. Any earlier shadow there will do | `test_nearest_violations.py`, with a real drain and with a shadow |

Both lie between the checker of `7efb93b6` and that of `938c37a1`. The 437 quick tests of the eleven files that touch dismissals, escalations, modes or false alarms pass, with the kept record that led to the first excuse.
Eight random lives broke no check, among them the two seeds that led to these excuses. But none of the eight had an escalation, so they say little about the second change. The whole of `tests/check` was stopped halfway by a time limit, at a load average near 300.
