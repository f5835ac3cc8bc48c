# Reasoning before the slot opens

## The problem

The baseline's p99 to a decision was 4.46 s, and 4.4 s of that is the reasoner (`baseline.md`). No support rule gets
under 3.5 s (`support-rule.md`), and the goal was 2 s. The only time left to take is the time *before* an action is
admissible. Every call made then may be wasted, and the budget was twice the baseline's calls.

## What makes it safe

An early proposal answers "if the premises hold, is this action right?". The gate keeps it, and counts it only once
the premises hold at the head and its replica has reported a prefix that includes the sample that made them hold.
So the last step is one round through the log, about 50 ms, and nothing about freshness changes.

## Options

`PYTHONPATH=src python experiments/head_start/compare.py` runs the real gate and replicas on the benchmark's fleet,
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

## What shipped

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

## What was left on the table

The remaining tail is series that report many times a second, where a symptom gives no warning at all. Replicas
could answer "what if this host fails?" for every fast series in advance, with no symptom. That would pass the 2 s
goal. It was not built: a vote would then be about a hypothetical, and no real model's answer would be worth counting.
