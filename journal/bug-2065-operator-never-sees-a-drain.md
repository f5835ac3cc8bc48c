# Bug 2065: an operator that moves its primary on a cordon never saw a drain

**Found by** a model-run tester, with a stand-in for a database operator. A disruption budget refused the primary's eviction until the operator saw a drain, so it stayed on the faulty node.

**Cause.** Since [bug 234](bug-234-protected-pods-and-refusals.md), a drain sets only a taint of its own, so that a cordon is always a person's.

| Option | The primary moves | A cordon made meanwhile stays |
|---|---|---|
| Only Galewatch's taint, as in 0.8.0 | No | Yes |
| A cordon from the first refusal to the drain's end (`experiments/cordon-while-refused.patch`) | Yes | No: lost in 3 of 3 tests |
| For that time, a taint with the cordon's key and the effect `PreferNoSchedule` | If the operator reads taints | Yes |

**Fix.** The last. CloudNativePG's `isNodeUnschedulableOrBeingDrained` compares only a taint's key. Its source was read, but it was not run.
The real node lifecycle controller left the taint alone, through a cordon and an uncordon.

**What stays open.** An operator that reads only `spec.unschedulable`. While that is set, `kubectl cordon` sends nothing, so a node that a person has also cordoned is the same object as one that nobody has.
Lifting the flag is wrong for one and keeping it for the other. A blocked drain pages, while a lost cordon is silent. The expected failure is in `tests/known_bugs/test_no_full_fix.py`.

**Test.** `tests/actuators/kubernetes/test_drain.py::test_2065_a_refused_drain_shows_itself_to_operators_and_a_cordon_made_meanwhile_stays`.

**Cost.** One more write in a drain that is refused. Not timed.
