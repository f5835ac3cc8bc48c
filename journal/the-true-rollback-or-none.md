# A rollback is the true one, or none

**The problem.** 0.9.0 could roll back to the wrong version (bugs 2073 and 2521), or roll back an innocent deploy (377, and 231's alerts). It could also leave a bad deploy standing, late or in silence (2680, 2732, 2570, 355 and 1140).
Model-run testers found all of them. Each earlier fix of the first group had guessed better between two stories that give one log.

**The rule.** Where the log fits two stories, nothing is rolled back. A page comes when the rollback was due, and names the input that would settle it. Where the log holds the answer, the rollback is still required.

## Notices with no time (2073)

0.9.0 took such a notice for a deploy at its arrival, unless it repeated a version within 15 minutes. Now it is a hole, and `copies.py` has gone. Notices that 0.9.0 stored become holes at the upgrade.

The first attempt gave it an ordinary hole, and that was not enough:

| what an ordinary hole allows | how it goes wrong with no date |
|---|---|
| It is passed over if no sample follows it | v3's notice is late, and arrives just before v4's. v3's samples are credited to v2, and v4 goes back to v2 |
| A new version in the inventory fills it | The notice may tell of an earlier deploy than that one. This was found by reading |
| A service that has yet to join keeps only the first and last of a version's notices | An undated one between two dated ones is lost |

So nothing ends such a hole. Closing it by a dated notice of the same version was rejected, since the undated one may be a later redeploy.

The checker then found one more story, which every kind of hole had. After v1, a hole and a good v2, a deploy of v1 fails. If nothing ran in the hole, that is a person's return, which is never rolled back.
So while the last good version lies behind a hole, a deploy of a version that may be it pages.

**Cost.** A sender that gives its records no time gets no rollbacks, even if the inventory lists versions. `doctor` names its services.

## Whether a version served (2521)

`Deploys.notice` had a special case that copied "never ready" to a late notice. The ledger now records, as patches come, until when each version was listed and until when it was ready.
A flag for "it has served" was tried first. It passed the bug's test, but by reading it would have outlived its deploy, and so vouched for a later one of the same version. Two times need no reset.
The periods in `Ledger.unready` stay, since only the notices can say which version an instance with none was running.

## Cycles (377, 231 and 2400)

0.9.0 rolled back if a whole cycle failed at once and the version had not been seen well. An outage in the deploy's first seconds gives the same samples, and alerts never show a version well. Now every such tie is excused.
The `outage` page blames the dependency, which may be the victim. So it names the deploy, and says that the dependency calls that service in turn. A deploy that is excused after the page went out is added to it.

**Cost.** A bad deploy that breaks its whole cycle within one sample waits for a person. In `test_suspects.py`, that is 6 of 24 seeded graphs with no lead, and none with a lead of 2 s.

## After a long outage (2680)

It had been seen once: a deploy was excused, the dependency recovered, and the replicas then "did not agree in time". The tester's scene was lost.

The first guesses were restarted workers, which forget usual levels, and slow reasoners. Random scenes in one process varied those, with the fleet's size and the outage's length. Neither mattered.
Instead, small fleets excused the deploy again every 3 s, blaming "the whole fleet" while all of it was healthy.

**Cause.** Surveys share a look at the fleet by rounding two times: when the failure began, and when its newest bad run did. Both were rounded by up to a quarter of the *first* one's age.
A service that had recovered after the second counts as failing. So after an outage of 270 s, recovered services accused the fleet for up to 64 s. With enough of them, that is an excuse or an escalation.

**Fix.** Each time is rounded by its own age.

| 200 scenes, with outages of 60 to 270 s and a window of 45 s | before | after |
|---|---|---|
| Late by over 15 s and three samples, escalated, or never rolled back | 70 | 0 |
| Of those, never rolled back within 42 s | 24 | 0 |
| Of those, escalated as the tester saw | 2 | 0 |

That this was the tester's cause is inferred from the same decisions. It was not shown on real processes.

## Pods that keep being replaced (2732 and 2570)

A new pod starts clear, so each replacement restarted the 60 s before `deploy REASON`. And `cut short` did not count pods that left while most fired.
Counting those too was rejected by reading: a failure that one replacement cures would page, as in [2731](bug-2731-one-lost-zone-pages-cut-short.md).
Now a failure lasts until instances are *seen* well. The shard looks again every 1 to 10 s meanwhile, since the fold announces no healthy sample. If no instance is left, it lasts 30 s, so taking away a bad canary pages nobody.

**2570 is still open, and pages.** If a kind for instances or hosts reads the rollback's condition, a successor inherits no failure. Four designs were read through, and none was built:

| option | why not |
|---|---|
| A second table for the condition | About 70 places go through a signal's tables by the condition's name |
| Heirs in the shared table, hidden from other kinds | The fold in C would need new rules, to begin an heir's own episode at its third sample |
| Heirs in the ledger | The healthy samples that end one are not announced, so a rollback could rest on an heir that had recovered |
| A copy of the condition, made when the policy is parsed | It is the smallest. But the copy's name would show in decisions, and stored policies would need their tables copied |

## Old instances that stopped first (355 and 1140)

A tester's script stops v1's pods, starts v2's 10 s later, and wants the rollback within 40 s. These two histories give that same log for two minutes:

| | v1's pods in those 10 s | the right answer |
|---|---|---|
| 1 | They have stopped | Roll back |
| 2 | They fail, and their sender's queue holds the samples | None: the errors began before the deploy, and v1 is no better. If v1 was itself fresh, pass over it |

The manual promises one verdict for samples that are up to two minutes late, so the wait stays, and that script still fails. The successors' timely samples prove nothing, since each pod may have its own queue.
1140 is alike: a later healthy sample may be of a new pod with the old one's id.

What changed is the silence. `deploy cannot tell` now comes 13 s after the errors fire, where it took 60 s. It says how long the wait is, and what spares it: a stale marker, or a patch that removes the instances as they stop.
On real processes the page stood within 15 s, in one run at a load average of 112. Bugs 453 and 157 get the same page, and 368 already paged, so all three are now in [the manual](../docs/rollbacks.md#verdicts).

## Tests

| test | fails on 0.9.0 |
|---|---|
| `tests/gate/deploys/test_true_or_none.py` shuffles, delays and repeats notices, some with no time. Only an undated one may turn the true rollback into a page | 6 of 60 seeds. 400 more seeds pass now |
| `tests/gate/deploys/test_replaced_in_turn.py` replaces failing pods at random, and requires a rollback or a page in time | 7 of 40 seeds |
| `tests/replica/causes/test_long_outages.py` | 2 of its 4 lengths of outage |
| `test_undated_notices.py`, `test_unready_versions.py`, `test_spikes_in_verdicts.py` and `test_failing_cycles.py` | Each |

`tests/system/test_withheld_rollbacks.py` shows an undated notice's page, and `doctor`'s warning, on real processes.

`benchmarks/causes.py --size small` gives as many wrong rollbacks as before, and one more miss in 346:

| seeds | innocent deploys rolled back, 0.9.0 and now | guilty ones missed, 0.9.0 and now |
|---|---|---|
| 1-6 | 0 and 0 of 119 | 0 and 0 of 30 |
| 710001-710012 | 0 and 0 of 159 | 3 and 3 of 61 |
| 720001-720012, `--rare` | 0 and 0 of 339 | 2 and 3 of 59 |
| 720013-720048, `--rare` | 1 and 1 of 816 | 3 and 3 of 196 |

The further miss is in seed 720008. A rack's excuse ended, and the deploy's new slot opened 2 s sooner than on 0.9.0. A spike had kept one of its dependency's two instances firing, and the other had only just recovered, so three replicas blamed that dependency for 3 s.
The errors then stopped before another whole run. No cycle or notice had a part in it, and nothing was tuned to it. The last row was run to see whether it is a trend, and has the same failures on both releases. The others were not traced.

Nothing was timed, since the host's load average was about 100. A patch that ends a version writes one more field, and a deploy that has ceased to fire reads its instances once more.
