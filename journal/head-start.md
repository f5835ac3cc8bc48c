# Reasoning before the slot opens

## The problem

The baseline's p99 to a decision was 4.46 s, and 4.4 s of that is the reasoner (`baseline.md`). No support rule gets
under 3.5 s (`support-rule.md`), and the goal was 2 s. The only time left to take is the time *before* an action is
admissible. Every call made then may be wasted, and the budget was twice the baseline's calls.

## What makes it safe

An early proposal answers "if the premises hold, is this action right?". The gate keeps it, and counts it only once
the premises hold at the head and its replica has reported a prefix that includes the sample that made them hold.
So the last step is one round through the log, about 50 ms, and nothing about freshness changes.

## Options for 0.1.0

`experiments/head_start/compare.py`, as it was in that release, ran the real gate and replicas on the benchmark's fleet,
with an instant log. Three seeds, ordinary load, the shipped support rule throughout. About 4,100 actions a row, so
"over 2 s" is good to about ±0.2 points, and the wrong counts differ only by chance.

| start | p50 s | p99 s | over 2 s | calls an action | wrong, of 959 |
|---|---|---|---|---|---|
| only when admissible | 1.5 | 3.4 | 19.2% | 6.8 | 8 |
| all five, on every first bad sample | 0.0 | 2.6 | 2.3% | 11.5 | 3 |
| all five, on every second bad sample | 0.0 | 2.7 | 3.6% | 9.7 | 3 |
| **shipped** | 0.0 | **2.1** | 1.1% | 10.7 | 0 |
| ... but undo only once the symptom clears | 0.0 | 3.0 | 5.3% | 10.9 | 3 |
| ... but no plan for a look-alike's end | 0.0 | 2.6 | 2.6% | 10.2 | 4 |
| ... but never on a deploy alone | 0.0 | 2.3 | 1.5% | 10.3 | 4 |
| ... but on every deploy | 0.0 | 2.1 | 1.1% | 12.1 | 0 |
| ... but always all five | 0.0 | 2.2 | 1.1% | 11.8 | 3 |
| ... but a first line of two | 0.0 | 2.2 | 1.3% | 10.1 | 0 |
| ... but aiming 2 s ahead, not 4 | 0.0 | 2.3 | 1.6% | 10.0 | 1 |
| ... but aiming 6 s ahead | 0.0 | 2.2 | 1.2% | 11.1 | 3 |

The second and third rows already reason about an undo during its hold-down. In a storm, where every series reports
ten times as often and gives a tenth of the warning, six near variants all gave a p99 of 2.6 to 2.8 s.

## What 0.1.0 shipped

- **A symptom:** at the first bad sample if the third is due within 4 s, and otherwise at the second.
- **An undo:** as soon as the action has finished. It is the largest single gain, and costs nothing, since nearly
  every drain is undone some day.
- **A deploy:** only of a service so busy that its errors would give less than 4 s of warning.
- **A look-alike:** once it has been dismissed, one more call asks what to do if the burn-in or launch ends. That
  moment has no symptom to warn of it. The fleet's script makes these about 5% of required actions, and they were over half of the slow ones.
- **Three before five:** with more than 4 s in hand, two replicas wait, and join only if the votes split or stall.

Early votes also cut wrong actions, because the gate has more of them in hand when the slot opens.

## Wrong guesses

- Starting three replicas on a first bad sample, and the other two only on the second, looked like the way to halve
  the cost of blips. It was built. It saved 0.1 calls an action and left more decisions slow (1.40% against 1.09%),
  so it came out again.
- Asking again on a split vote even before the slot opens cost 0.5 calls, and gained nothing.
- The first version doubled the age of a decision's prefix (p99 389 ms): with the votes already standing, the gate
  took prefixes from idle workers' last half-second report. For its first 250 ms, a slot now accepts only prefixes
  under 200 ms old.
- Holding two replicas in reserve broke liveness once. A dismissed look-alike kept telling them that the votes were
  settled, and when its burn-in ended with the first three all down, nobody noticed for 27 s. A chaos run found it.
  A case that rests now always says that it is waiting.
- The baseline's 7 calls an action are not 5: look-alikes and their reviews are calls with no action.


## The last 1%: a second group

0.1.0's p99 was 1.93, 2.16 and 2.04 s. To pass in every run of 1,100 actions, the share that is *late* (over 1.95 s)
had to fall to about 0.5%, with no more calls: with two machines down they were already at the limit.

    PYTHONPATH=src python experiments/head_start/compare.py shipped --why --first-seed 1000 --seeds 20

The comparison now counts required actions and calls as the benchmark does. For 0.1.0 it gives 12.5 calls, where real
processes gave 12.8. It steps by 0.1 s, so any call of over 1.9 s with no head start is late.

| late actions, of all | 0.1.0 | now | | calls an action | 0.1.0 | now |
|---|---|---|---|---|---|---|
| Hosts and tenants, period under 0.5 s | 0.83% | 0.08% | | Blips that never fire | 3.86 | 3.34 |
| ... slower ones | 0.33% | 0.09% | | Real symptoms, the owner | 3.55 | 3.19 |
| Rollbacks | 0.27% | 0.29% | | Undos | 1.62 | 1.03 |
| Undos, and ends of look-alikes | 0.00% | 0.02% | | Dismissing look-alikes | 1.58 | 1.61 |
| | | | | Plans for their end | 0.95 | 0.57 |
| | | | | Harmless deploys | 0.90 | 0.75 |
| | | | | The second group | | 1.31 |
| **All** | **1.44%** | **0.48%** | | **All** | **12.45** | **11.80** |

About half of the late actions had a wrong vote, and the rest only slow calls. The guess was that some triggers came
late, but nearly all the late actions were on series where all five had started at the first evidence.

### The floor

`experiments/head_start/floor.py` starts every replica at the first bad sample or the deploy, with free calls, no
system lag and no blocking rules. The last column takes any majority of two, the quickest rule that heeds dissent.

| who reasons | late: hosts and tenants | rollbacks | all | all, with any majority |
|---|---|---|---|---|
| Five replicas | 1.11% | 0.17% | 1.28% | 1.00% |
| A second group, at the first bad sample | 0.04% | 0.17% | 0.21% | 0.16% |
| **... once the symptom has fired** | 0.12% | 0.17% | 0.29% | 0.20% |
| ... and only if it gave under 2 s of warning | 0.14% | 0.17% | 0.31% | 0.22% |
| ... under 1 s | 0.34% | 0.17% | 0.51% | 0.36% |

So with five replicas no trigger or support rule could do it. Any group may act on a host or tenant, and the second
quickest of ten calls is rarely slow. Waiting until the symptom fires keeps most of the gain, and spends nothing on blips.

### What shipped

- **A second group,** for actions whose policy says `second_group`. It joins when the premises come to hold before
  the votes are in, or when an open slot splits, and answers once. Both groups' votes go in one tally. Supporters
  must be on two machines, since two replicas on one worker share their perception.
- **Later reserves.** The fourth replica starts when a symptom is due within 3 s and the fifth within 1 s, not 4 s.
- **Two replicas for an undo,** 16 s before its hold-down ends, which is also after a storm's peak. Part of that
  saving is only calls put off past the end of the run.
- **Three plans** for a look-alike's end, not five, and **a deploy** is a trigger under 2 s of warning, not 4 s.
- **A declared look-alike** calls all five of the owner at once, since a dismissal takes four, and the second group
  only on a split. Beliefs thus affect who is asked, never what is answered.
- When votes agree but are too few, the first line answers again and the reserves wait 3 s. With two machines down
  that took calls from 8.92 to 8.70.

### Options

Seeds 0 to 4, 5,650 actions a row, with the fourth replica's lead still at 1.4 s. Every variant meets the same draws
of the reasoner. Each row had 0 or 1 wrong actions of 1,600.

| variant | late | p99 s | calls an action |
|---|---|---|---|
| `shipped` | 0.57% | 1.7 | 11.8 |
| `one-group` | 1.70% | 2.3 | 10.3 |
| `all-five`: no reserves | 0.46% | 1.6 | 14.5 |
| `blind-to-look-alikes`: beliefs do not affect who is asked | 0.57% | 1.7 | 12.5 |
| `no-plans` | 1.97% | 2.4 | 11.4 |
| `no-deploys` | 0.99% | 1.9 | 11.5 |
| `every-deploy` | 0.55% | 1.7 | 12.7 |
| `undo-when-clear` | 5.51% | 3.0 | 12.3 |
| No head start and one group | 25.45% | 3.5 | 7.4 |

Finer tuning used seeds 0 to 17, 20,400 actions a row.

| variant | late | calls an action |
|---|---|---|
| Reserves at 2.0 and 1.2 s, second group only under 2 s of warning | 0.51% | 11.63 |
| ... second group whatever the warning | 0.43% | 11.84 |
| Reserves at 1.4 and 1.0 s, second group whatever the warning | 0.46% | 11.65 |
| ... the first bad sample is a trigger within 3 s, not 4 | 0.47% | 11.68 |
| ... within 2.4 s | 0.49% | 11.71 |
| ... a first line of two, and the third within 2.5 s | 0.55% | 11.18 |

### On seeds that tuning did not use

From seed 1000. Each cell is 0.1.0, then now. Ordinary load has 20 runs of each, and the others 10 and 5.

| | late | p99 s | worst run | fast series | calls an action | wrong |
|---|---|---|---|---|---|---|
| Ordinary | 1.44%, 0.48% | 2.2, 1.6 | 2.5, 1.9 | 3.3, 2.7 | 12.45, 11.80 | 0.13%, 0.14% |
| Storm | 3.70%, 0.81% | 2.7, 1.9 | 2.8, 1.9 | 3.3, 2.7 | 8.05, 8.84 | 0.22%, 0.19% |
| Two down | 6.63%, 6.72% | 3.7, 3.4 | 4.3, 3.5 | 5.3, 7.2 | 9.04, 8.75 | 0.22%, 0.38% |

At a storm's peak p99 went from 3.0 s to 2.1, and the gate considered 10% fewer cases. The last row's wrong actions
are 7 of 3,201 and 6 of 1,597, and its fast series are too few for a steady p99.

With a fifth of errors shared by all replicas of both groups, about 1% of look-alikes are acted on and about 1% of
right actions are dismissed, before and after. Late actions went from 2.5% to 1.7% under ordinary load, from 4.6% to
1.7% in a storm, and from 7.2% to 8.1% with two down. That was five seeds each, with the fourth's lead at 1.4 s.

### Wrong guesses, the second time

- Calling the second group only on sudden symptoms looked thrifty, and shipped first. Calling it on all, with later
  reserves, was simpler and left fewer late actions for the same calls.
- Tuning watched only the tail, and nearly lost the median. With reserves at 1.4 and 1.0 s, 78% of actions were
  decided within 0.1 s, but in 25 s runs, which have no undos or slow series, only 50%. Real runs that short had a
  p50 of up to 0.33 s. A lead of 3 s makes those 80% and 55%. 0.1.0 had 83% and 60%.
- Skipping the first bad sample of mid-speed series saves no calls: more symptoms then need the second group.

## What is left

Rollbacks of services that report several times a second are now over half of the late actions. A service has only
its own group, and the deploy is the first evidence there is, so their floor is 0.17%.

Replicas could answer "what if this host fails?" for every fast series in advance, with no symptom. It was not
built: a vote would then be about a hypothetical, and no real model's answer would be worth counting.
