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

### Heirs on a shared condition (2570 and 3120)

If a kind for instances or hosts read the rollback's condition, a successor inherited no failure, since that kind must not act on a pod that it has not heard. Four designs were read through:

| option | verdict |
|---|---|
| Heirs in the shared table, hidden from other kinds | The fold in C would need new rules, to begin an heir's own episode at its third sample |
| Heirs in the ledger | The healthy samples that end one are not announced, so a rollback could rest on an heir that had recovered |
| A copy of the condition, made when the policy is parsed | The copy's name would show in decisions |
| A second table for the condition | Built. It was first rejected, because about 70 places go through a signal's tables |

That count misled. Nearly all of those places do the same to each table, which is just what a second one needs. Few look a table's name up in the policy, and a rollback reads through its census.
The first table keeps the condition's name and has no heirs. The other way round, a reader that was overlooked would evict a healthy pod. This way it only behaves as in 0.9.0.
The upgrade starts the second table as a copy of the first.

Its test found 3120, a wrong action. An edit that *brought* the other kind left the heirs that the table already had, so that kind's premise held for a pod, or its host, with no sample of its own. Such an edit now leaves each heir with only its own samples.

`test_shared_conditions.py` plays 30 random histories twice, with the condition shared and with a copy, and requires the same slots and pages at every step. With no second table, 34 of its 44 tests fail.
A second table was also forced on every rollback, under 3,191 tests of deploys, evidence, replicas and formats. Three failed, all cases of one test that looks for an heir in the first table.

**Cost.** Only a policy that shares the condition pays. Its signal's samples take 104 to 106 ns to apply, against 66 to 73 ns (15,000 healthy series in one process, three runs each, load average 89). Each series has one more row of 520 bytes.
A kind for services that is no rollback still sees no heirs on a shared condition.

**Bug 3252.** At first only the rollback's premise read the second table. The verdicts on earlier versions were left on the first, as in 0.9.0, so a version whose failing instances had been replaced could pass for well, and be rolled back to.
A random history showed it once the checker counted such heirs for sure. The test that compares a shared condition with a copy of it had missed it, because it made no second deploy, and so never asked for a verdict.
Every reader of a rollback's traces now calls `Tables.with_heirs`. With further deploys, 5 of that test's 30 seeds fail without the fix, and 300 seeds pass with it. No independent tester has seen the fix.

### Narrow services (3121)

A model-run tester asked whether six in a row can leave a bad deploy with no page. It could. Here every pod fails after some minutes, the pods are staggered, and each is replaced a scrape after it fires. Scrapes are 15 s apart.

| pods | a pod lasts 4 min | 6 min | 8 min | 11 min | 14 min |
|---|---|---|---|---|---|
| 2 | paged at 781 s | never | never | never | never |
| 3 | 540 s | 781 s | never | never | never |
| 4 | 420 s | 600 s | 781 s | never | never |
| 6, and now all of these | 300 s | 420 s | 540 s | 720 s | 901 s |

The sixth left after the deploy's 15 minutes. Six guards against chance, since one bad sample is enough to count. A pod that fired is no chance, so two of those now do, as for a rollback. They must still be as many as run the version.
Dating the failure from the first of the six was rejected by reading: pods that only leave when they fail could then page a deploy weeks later.

**Cost.** If every pod of a narrow service fires as it stops, a restart within 15 minutes of a deploy pages. That was already so with six pods.
Nobody is paged if only some pods fail and most never fire at once, or if a healthy pod leaves between the failing ones and so begins the count again.

## Old instances that stopped first (355 and 1140)

A tester's script stops v1's pods, starts v2's 10 s later, and wants the rollback within 40 s. These two histories give that same log for two minutes:

| | v1's pods in those 10 s | the right answer |
|---|---|---|
| 1 | They have stopped | Roll back |
| 2 | They fail, and their sender's queue holds the samples | None: the errors began before the deploy, and v1 is no better. If v1 was itself fresh, pass over it |

The manual promises one verdict for samples that are up to two minutes late, so the wait stays, and that script still fails. The successors' timely samples prove nothing, since each pod may have its own queue.
1140 is alike: a later healthy sample may be of a new pod with the old one's id.

What changed is the silence. `deploy cannot tell` now comes 13 s after the errors fire, where it took 60 s. It says how long the wait can be, and what spares it: a stale marker, or a patch that removes the instances as they stop.
On real processes the page stood within 15 s, in one run at a load average of 112. Bugs 453 and 157 get the same page, and 368 already paged, so all three are now in [the manual](../docs/rollbacks.md#verdicts).

**Checked by a second model-run tester.** The script's input holds nothing that settles it. The old pods stay listed and ready until the deploy's own patch, no stale marker or `up` comes, and its requests name no producer.
Both histories were played on real processes, once each. The first was rolled back 108 s after v2 fired. In the second, v1's bad samples came at 50 s, and the decision was "the old version is no better". The page came after 13 and 12 s.

That run found 3122. The page said that samples were "awaited for another 95 s", and stood with those words after they had ruled the rollback out. So a person would wait for nothing.
The page is now worked out again while it stands, and gives way to one for the new reason. It no longer counts seconds.

## Tests

| test | fails on 0.9.0 |
|---|---|
| `tests/gate/deploys/test_true_or_none.py` shuffles, delays and repeats notices, some with no time. Only an undated one may turn the true rollback into a page | 6 of 60 seeds. 400 more seeds pass now |
| `tests/gate/deploys/test_replaced_in_turn.py` replaces failing pods at random, and requires a rollback or a page in time | 7 of 40 seeds |
| `tests/replica/causes/test_long_outages.py` | 2 of its 4 lengths of outage |
| `test_undated_notices.py`, `test_unready_versions.py`, `test_spikes_in_verdicts.py` and `test_failing_cycles.py` | Each |

`tests/system/test_withheld_rollbacks.py` shows an undated notice's page, and `doctor`'s warning, on real processes. It also shows 2570 and 3120 to 3122.
The upgrade's test, the undated notice's on real processes and 355's were each run with their fixes taken out, and failed.

The second tester upgraded five machines from 0.9.0 with divided gates, and then killed one. Undated notices from before and after the upgrade paged, and `doctor` named both services.
A dated deploy two past a hole was rolled back, as was one whose heir's bad run spanned the upgrade.

`benchmarks/causes.py --size small` gives as many wrong rollbacks as before, and as many misses, 37 in 1,095:

| seeds | innocent deploys rolled back, 0.9.0 and now | guilty ones missed, 0.9.0 and now |
|---|---|---|
| 1-6 | 0 and 0 of 119 | 0 and 0 of 30 |
| 710001-710012 | 0 and 0 of 159 | 3 and 3 of 61 |
| 720001-720012, `--rare` | 0 and 0 of 339 | 2 and 3 of 59 |
| 720013-720048, `--rare` | 1 and 1 of 816 | 3 and 3 of 196 |
| 830001-830060, `--rare` | 0 and 0 of 1,249 | 9 and 9 of 347 |
| 830061-830130, `--rare` | 1 and 1 of 1,488 | 20 and 19 of 402 |

The two releases miss the same deploys but for one each. 0.9.0's is in seed 830098, and the new one is in 720008. A rack's excuse ended, and the deploy's new slot opened 2 s sooner than on 0.9.0. A spike had kept one of its dependency's two instances firing, and the other had only just recovered, so three replicas blamed that dependency for 3 s.
The errors then stopped before another whole run. No cycle or notice had a part in it, and nothing was tuned to it. It goes away without 2680's fix, which moves some decisions by a second or a few.
The last three rows were run afterwards, to see whether that is a trend. It is none. The shared misses were not traced: nearly all end with the replicas blaming a dependency.

Nothing else was timed, since the host's load average was about 100. A patch that ends a version writes one more field, and a deploy that has ceased to fire reads its instances once more.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

| Why it is unknown | What settles it |
|---|---|
| Its instances fell silent some time before they were replaced, so their errors may only be late. | Two minutes. To spare the wait, remove instances from the inventory as they stop, or send their stale markers. If a new instance takes the id or an alias of one meanwhile, the version stays unknown. |
| Its samples were all bad, but too few to fire. That may be a warm-up or a failure. | A healthy sample in the minute after the next notice, from an instance that is still listed with it. That counts after two minutes, since the inventory may lag. |
| Only the inventory named it, while the service was failing, and no healthy sample followed. That change has no date, so the errors may be its own. | One healthy sample before the next deploy. |
| An instance fired before it was listed, and then flapped. | A whole healthy run before the next deploy. |
| An edit or a label brought a stricter condition after it was replaced. | Samples of it that meet the new condition, and are under five minutes old. |

With several kinds of rollback, each judges by its own `on_more_than`, and also passes over a version that fails on another kind's condition.

No rollback goes to a version whose name has over 1,024 characters. A failed rollback that a person resolves as `done` counts as a rollback. A version whose notice came between the claim and the result of a rollback whose executor died counts as deployed again.

For a service that lists only `hosts`: A host that replaced a healthy one after the errors began does not count, while the inventory's `version` has not followed the deploy. A host that joined less than 5 s before a notice may have come with that deploy, so its samples alone do not show that the old version was well.

| A rollback waits | For how long |
|---|---|
| For each dependency's next sample | With a 30 s scrape, it may page as `escalated` after 13 s, and follow after 30 s. |
| If its neighbours have just begun to fail | Up to 8 s. |
| If it had healthy samples for 2 s, and has a dependency or other services have just begun to fail | Until 8 s after its errors began. |
| If every worker has restarted since its errors began, and a neighbour has 1 to 2% errors | Until those fall, since replicas keep each series' usual level only in memory. It pages as `escalated`. |

If the doubt behind `deploy cannot tell` ends in another reason not to roll back, a page for that reason takes its place. The 60 s before a page restart only once the failing instances' successors are seen to be well. `cut short` takes as many departures in a row as instances run the version, and at least six unless two of them fired, or else that most fired and then left or fell silent. Under `not ready`, predecessors that were in another Prometheus job stay listed for ten minutes, since that job may only be late.
