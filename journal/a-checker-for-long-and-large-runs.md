# A checker for long and large runs

**Problem.** An hour of faults and orders had never had a verdict. A hard storm at ten times took five minutes to check, and the first load machine would have needed 20 GB at a hundred. The checker also knew nothing of sites.
All times here are CPU seconds on four shared cores, at a load average of 45 to 110, so a difference under a fifth means nothing.

## Long runs with orders

The guess was that one process was the problem. A profile of four minutes of faults and orders, at 0.15 of the brief's size, showed otherwise. Half of its 147 s were one line, which listed a series' whole history to find its last deploy. It ran for each instance, at each sample of a service whose rollback awaited its outcome.
Dividing the replay alone gained little, since one busy service held most of that work.

| change | record of 4 minutes | the same verdict |
|---|---|---|
| Before | 142 s | |
| Three processes share the replay, with the kept readings that are described below | 136 s in all | Every need, and every count of cases |
| A fold remembers its last reset; a sample that only lengthens a run starts no look at an outcome; the sieve keeps less | 47 s in one process | The same |

The last three were not measured apart. By the profile, the first is 72 s of the gain.

**Why orders had needed one process.** A host was reviewed whenever an instance on it changed state, and a service's recovery had its neighbours reviewed. Those reviews could find a need at a moment that a share would not. Under a policy in which no subject reads another's samples they can find nothing that the right review would not, so they are gone, and every share applies all orders.
One process still replays a run with a brake, a silence, or a host's action with no undo, such as a ladder's.

**The sieve** kept every sample of every signal about the target of a failed or requested action, and all series around any edit of the policy. It now keeps the signals that actions on that type of target read, and those whose conditions the edit changed.

On twelve minutes at a tenth of the size (5.5 million events), the old checker took 273 s of wall time, with two readers and one replay, even with the one line mended. The new one took 54 s with four processes, and 98 s of CPU. The two agreed on all 675,058 cases.
Of the part that is not divided, about a third was compiling a hold's regular expression again for each subject. That is now cached.

**An hour at the brief's size has not been run.** It has 39 times those events. By extrapolation it takes about an hour of CPU, which is under ten minutes on sixteen cores, and 25 to 40 GB. The sieve still keeps a third of the samples, so memory is the likeliest limit.

Those twelve minutes also broke two checks, and the checker was wrong both times:

- A person cancelled a claimed action, the gate took that as an abort, and the attempt was found void. The manual makes that a veto. The checker now does too, if the order was answered with 200.
- A threshold was edited and later put back, and the gate could no longer tell whether an old version was good. The manual allows that after any stricter edit. The checker had compared only the first condition with the last.

Both make it more lenient: that record has 875 required actions where it had 882.

## Large runs

| change | before | after |
|---|---|---|
| A service's earlier versions are read again only when something bears on them. A service of 20 instances whose rollback is in doubt, for 600 batches | 3.1 s | 0.65 s |
| The same, with no hashes of a slice's events, on a whole hard storm at 0.6 | 23.2 s | 22.4 s |
| Equal names and empty lists are shared, and the log's copy of each patch is dropped. The first machine, for three minutes at twice the size | 409 MB | 240 MB |
| Its CPU time | 7.9 s | 8.6 s |
| The part of that before the last slice can begin; the checks that need no replay now run beside the slices | 6.1 s | 6.1 s |
| The mock actuator is a plain protocol with one open file. Each call, with a new connection for every third | 332 µs | 115 µs |
| The churn is drawn as numbers, and a load machine writes only its own lanes' patches. One of six, at three times | 1.65 s and 192 MB | 0.79 s and 67 MB |
| All of that machine's preparation | 2.9 s and 393 MB | 2.0 s and 266 MB |

The load's bytes are the same as before, and so are the needs and the counts of cases.

A reading is kept until a notice, a patch, an action's end, or a sample that is out of order or is the first since one of those. It also has a time limit, which is the earliest deadline that it consulted. The first idea was to keep it only across samples that lengthen a run, but with 1% of spikes nearly every batch of a busy service has another. `tests/check/test_cost.py` compares each kept reading with a fresh one.

**What stands in the way.** The kept readings help only the slowest slice. An ordinary one spends two fifths of its time writing its events as JSON lines and reading them back, and would need the senders to keep columns. The first machine still needs about five minutes, and now 12 GB, before its last slice at a hundred times. Its profile is flat: loading, following two million patches, and cutting. Only a checker that holds the inventory as arrays would be several times quicker.
The times of decisions cannot be printed sooner, since the replay says when each action became right. The cluster is not needed for that, and the benchmark now says when it can be released.

**The time to a decision** used to begin when a sender's backlog ended. It now begins at the date of the sample that made the premises true, or at the end of the hold-down if that is later. If a rule also blocked the action during the wait, that overstates it.

## A review of four changes to the rules

Twelve rehearsals of 200 s were judged by the checker from before those changes, after them, and after this review.

| records | before | after the four | after the review |
|---|---|---|---|
| Six with rival causes: cases, and required actions | 17,865 and 64 | The same | The same |
| Six with pools | It cannot read their policies | 16,322 and 46 | 16,320 and 45 |

The one that went was a met need which had seemed to last for 15 s. The stricter checker finds three more needs after it, all of which the gate met.

| change | finding |
|---|---|
| A request in a result's round | It is stricter than before, and has a test |
| Two seats a zone | A second group's yes was left out of a cause's tally even in the review of a dismissal, and nothing forbade it to outvote a cause. Both are now checked. That a second vote comes from the owner's worker is not |
| Pools | A place left behind in a pool came back with the target's next action, which excused a miss. No doctored record covered pools. `tests/check/test_pools.py` has them |
| Caps | They were right with no sites, but counted the whole fleet |

Two disagreements with the gate were traced, and the gate is wrong in both. In one, a late notice dates a deploy earlier, the gate keeps the reset that the first notice made, and it undoes an action while every sample is bad. The other has the shape of the known bug in which a blocked item keeps its turn: an item whose repeat needs no new place waits behind one that a budget blocks.

Services' second groups are an option of the rehearsals, and not part of every random policy. Drawing them for all changed the stories of seeds that tests have pinned.

## A review of three leniencies

A model-run reviewer that wrote none of them read each against the manual, and doctored the nearest record that breaks it. Two of the three let that record pass, and have been narrowed. `tests/check/test_nearest_violations.py` has 17 records, of which 9 are violations. The checker caught 4 of those before, and catches all 9 now. It accepts the other 8 both before and after.

| leniency | what the manual promises | the nearest violation | verdict |
|---|---|---|---|
| A cancellation that is accepted after the claim is a veto | `cancel` aborts a running action, and vetoes it | The drain is taken again after the 200. That is caught, and so is a drain that is not repeated after a 409 | Right as it was |
| A condition that was edited and put back may leave a version unknown | One of those edits is the stricter, so the version may be unknown. A rollback then waits | A rollback to a version that was failing, or past one that was well. Both passed, since the version could be read as either | Too wide. The version is now judged by its samples, and the rollback may only be withheld |
| A leaver's late healthy sample makes a move ordinary | A host that replaced a healthy one does not count, and a late sample counts in its place by date | The late sample is older than the leaver's last, which was bad. The rollback passed | Too wide. The sample must be the leaver's last by date |

The real gate was then run through 32 stories of an edit and its reversal: four levels of errors, a stricter or a looser threshold, and waits under or over five minutes. It rolled back to the right version in 11 and withheld the rollback in 21, and the narrowed checker accepts them all. The twelve-minute record was not judged again.

Two gaps remain. The checker allows the wait even where the samples are under five minutes old, and should settle the version. It also reads a leaver's late sample from the whole log, so one that came after the decision can excuse it.

## Five disagreements from random rehearsals

Each has an expected failure in `tests/known_bugs/test_rehearsed_disagreements.py`. None was mended by loosening the checker, since that would need a review of its own.

| seed | bug | cause | at fault |
|---|---|---|---|
| 71076 | 3360 | The gate takes any patch of a failing service for a departure. After a deploy's reset, an undrain then awaits a sample from a minute after the reboot | The gate |
| 72020 | 3361 | The replicas cast no vote until a neighbour that is seldom sampled has shown enough. The manual allows them 8 s | The replicas |
| 73033 | 3362 | A notice clears a symptom, and the same batch fires it again. The checker frees the place in between, and the gate looks only at the round's end | The checker, though the manual does not say |
| 73016 | 3363 | A doubt ends, and the checker takes a need in shadow for a new one, though a budget still blocks it | The checker |
| 71006 | 3364 | A lagging symptom is unknown for 0.3 s. The checker begins a new run there, and the gate counts the earlier votes | Probably the checker. None of some 200 short stories reproduced it, so its record is kept |

## An undo after a reset

The checker follows [the gate's new rule](undos-after-a-reset.md): under `reset_by_deploy`, an undo is neither allowed nor required until a whole healthy run follows the deploy. Of a subject's labelled series, one such run allows the undo, and only a run of each requires it. It also allows the undo on a series that no deploy has reset, which the gate does not.
Forty rehearsals of 250 s, all with such an undo, broke no check before or after. They had 228 required actions, and now have 220. This change has had no review of its own.

## Sites

The checker follows each site's setting, follower and reads. From those it has the `site` block, the wait for an unread source, and the actuator that each claim must name. Evidence needs no new check: events are filed under whole ids, and a patch that links two sites must be refused.
A silence could fire once it had lasted long enough by any clock, so a site that was cut off could have had all its hosts rebooted, unnoticed. Something must now have arrived from its own site meanwhile.

Its first random lives showed the gate acting at an unset site. That block had been lost in a move of code, and was mended the same hour.
It does not read `match`, so it refuses to judge sites that share a source. It does not check which site a page names, or that a site with no actuator is in shadow.

## A run across an exporter's move

A change to the gate gave seed 1 of `tests.check.scraped` another story, in which the checker called a second `reroute` inadmissible, as resting on samples from before the first. Its three bad samples were 38 to 58 s later than that action: one at the exporter's old address, and two at its new one.
The checker already allowed that such samples may make a run. But when it asked whether the run had begun after the last action, it looked only at the new address, and found no run at all. It now keeps the date of that run's first sample.

The test that a late cancellation is no veto still had a cancellation between the claim and the result, which the manual makes a veto. It now cancels after the action has ended.

A model-run reviewer accepted both changes. Seeds 0 to 3 have 41,125 cases before and after, and two violations before and none after. A run that began half a second before the last action ended is still caught.
It found two small faults, which no seed had shown. The date was that of the whole bad stretch, where the fewest samples that make a run would do, so a false alarm was possible. And the date was never forgotten, so it could vouch for a later doubt.

Seed 7 later showed the first. A `reroute` was refused at 294 s. The old address had bad rates every 4 s from 284 s to 304 s, and the new one had its first at 332 s. So the samples of 300, 304 and 332 s made a run after the refusal, and the gate rightly acted again, but the checker dated that run 284 s.
It now takes the fewest samples, as it does at one address, and forgets the date when a whole run ends its doubts. Seeds 0 to 7 had two violations before, both of that decision, and have none after.
