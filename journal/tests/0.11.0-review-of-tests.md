# A review of the tests that were replaced for 0.11.0

A model-run reviewer that wrote none of them read the changes to the planted bugs, the simulator's judges, and the tests of recovery since `5f09f27e`.
The questions were whether each is as strict as what it replaces, and whether a workload was eased to hide a fault of the product.

**No planted bug was dropped, and no eased workload hid a fault that we could find. Two changes were looser than they had to be, and both are tightened.**

## Counts

| | Before | After the change | After this review |
|---|---|---|---|
| Planted bugs | 102 | 103 | 103 |
| Those whose edit or expected failure changed | | 0 | 0 |
| Those that moved from a random scope to a script | | 24 | 24 |
| Seeds that may fail with nothing planted | 1 | 0 | 0 |
| Storms that put snapshots back, and can harm the executor that gets the 409 | 2, by chance | 0 | 2, always |
| Runs of such storms that CI makes with nothing planted | 2 | 4 | 6 |

We ran the new test once, and all 103 bugs were caught. That took 17 minutes on three shared cores, at load averages of 90 to 190, while other changes were being taken in.

## Verdicts

| Change | Verdict | Why |
|---|---|---|
| One test for each planted bug | As strict | A catch must still match the bug's pattern, and its seed must pass with nothing planted. So no bug is caught by a check that cannot pass. A bug whose module was never imported would get through, and fail its test |
| 24 bugs are hunted by scripts | As strict for the checks, **weaker for the random storms** | The same judges find them. But nothing shows any longer that random storms reach those 24 moments, so a storm that lost its power would go unnoticed. We left that, since the old test could not show it within its time either |
| Fixed draws in `actuator_moves`, `backup_misses_an_attempt`, `groups_move` and `feeders_stall`, and the waiting poll of `one_gate_alone_decides` | Milder, and nothing was hidden | We ran the old form of each on today's product, with nothing planted. All 15 runs passed, three seeds of each |
| `snapshots_are_put_back` and `refusal_goes_unread` have no ambushes | **Too loose, and tightened** | The fixed 8 s were wrong, but the cure removed the fault, where it only had to wait for it. Two new storms freeze for 15 s, or kill, the executor that holds the 409. They require one run and a stop within 23 s. Each passed 8 of 8 seeds, and caught the planted bug of fences at its first |
| The target of `refusal_goes_unread` always settles | Justified | If the only answer is lost and the target cannot be asked, no machine can learn of the loss. No storm covers that case |
| `discovery` requires the label of doubt | Stricter | A service that is kept wide without it now fails |
| `teams` takes any refusal of an order about no action | **Too loose, and tightened** | It also stopped requiring that an unscoped token is never told `forbidden`. That is required again, and three lives pass |
| `teams` lets a scoped release name any target | As strict, for a new rule | It still fails if anybody else's restraint is lifted |
| Callbacks run in their own contexts | Stricter | Simulated executors no longer share a clock |
| `test_faulty_gates`: n2 misreads, in place of n1 | As strict | The old scene could make three of five gates faulty, and no seal can then be made. The record is now always replayed. The hang itself was never seen again, so its cause rests on reading |
| `test_a_disk_from_before_an_earlier_recovery_is_not_mixed_in` is given the generation | As strict | It passes what `recover` passes, and asserts the same |
| The expected failure of 3717 became a test of the supervisor | Narrower | It has controls, but its part is a mock. No test shows a real shard leaving a removed machine |

## Bug 5104: what 0.10.0 had loosened

| What | Now |
|---|---|
| The expected failures of 157, 368, 453, 1140 and 2422 | All still fail, and are restored, with controls for all but 157 |
| Four of the five cases of 1061 | All still miss the old limits, and are restored |
| Those of 355 and 538 | Others had restored them |
| Those of 705 and 901 | Not restored. They tested that one dealer and one arbiter did all the work, which is no longer so. Their symptom is bug 3372, and needs many machines |
| The falter's timing in the test of admission | The plain test has the old timing again, since 3662 was fixed. The limit of 0.15 s on a storm's wait stays |
| The checker's approvals (3722) | [Narrowed](../tracing-the-checkers-disagreements.md#leniencies-that-were-narrowed) since |
| An action whose veto was restored may end `unknown` (3243) | Sound. It frees only the outcome, only for the agent's own action under a veto, and its test has a control |
| A timely sample with no value ends a series' wait | Sound for a sender that keeps its order, since no backlog is then left. The action that follows rests on late samples, 73 s old in its test. The checker requires that action, so it is no leniency |
| Successors count for a rollback on a shared condition (3250) | Sound. The rollback is required as well as allowed, and its test shows that the other kind stays forbidden |

The last three verdicts come from reading the code and its tests. We did not count histories for them.

## Not reviewed

The checker's other changes for 0.11.0, on heartbeats, lags, waits, clusters, vetoes and scopes, and the replaced tests of tokens and logins. Nor was the checker's excuse of a rollback by a later sample, which is part of 5104.
