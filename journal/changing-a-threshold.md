# Beliefs across a change of threshold or inventory

## The problem

A rollback is wrong if the service was already failing when its deploy came. "Failing" depends on the policy, which can
change. The gate makes a series unknown when its condition is redefined. The replicas did not, and read old parts of the
log under whatever policy was newest.

[Audits](tests/audit.md#missed-actions) had counted 20 to 50 missed rollbacks in each run with policy edits, and had put them down to
the replicas knowing better than the checker. That hid a worse case. A threshold is usually raised because some service sits
just above it. Such a service stayed "failing" in the replicas until its next deploy, however many days later, and a bad deploy
was then dismissed.

## Options

Each was judged on 300 s chaos runs with `--orders`.

| option | missed, a run | look-alikes acted on, a run | |
|---|---|---|---|
| Keep the old state | 22 to 40 | 2 | The case above has no bound in time |
| Reset a condition when a checkpoint from an earlier policy is loaded | 4 to 13 | 1 to 12 | Built, and replaced |
| The gate lists where each condition changed, and replicas read each sample by the conditions of its time | 0 to 2, none of them for this reason | 0 to 3 | Kept for 0.2.0, and [replaced](#the-world-of-its-time) |
| Keep "failing" while every later sample also meets the new threshold | | | Rejected then, and [added later](#a-deploy-just-after-the-edit) |

## What I got wrong

The second option reset the condition at the checkpoint's position, which differs from worker to worker. Their beliefs then
differed, and a dispute made each check its own belief against today's threshold, find it refuted, and drop it. So one
returning machine made all five forget, and wrong rollbacks tripled. Every run still passed, since the checker only counts
those. The auditor noticed the count, and showed that a wiped disk had always had the same effect.

The rule that I had missed is the gate's own: state must be a function of the log alone, whenever it is read. A test now
restarts a replica from every point of a random log, and compares its conditions with those of one that never stopped.

## The inventory, and names

The same fault had two more forms. "More than half of its instances" was counted by today's inventory, and a condition was known
by today's name.

| option | result |
|---|---|
| Leave out instances that joined the catalog after those that were failing | This was the rule. It missed those that left, or came back |
| A replica that reads an old deploy believes only what holds over every instance that the service ever had | Built, and replaced. Wrong in 60 of 294 enumerated cases, and it left a real run's wrong rollback in place |
| At each edit, the gate records the instances of every recent deploy whose service changes | Kept for 0.2.0. Right in all 392 enumerated cases |

Twice I reached for a heuristic to spare the gate some state. The exact record is a few entries, since it needs only the services that
were both deployed in the last 15 minutes and edited.

For names, the wrong action was an undo: a new condition starts clear, which looked like a recovery. My first fix doubted conditions
that the old policy had not declared, and a rename in two edits got past it. The gate now doubts whatever an undo takes for clear and did
not rest on before the edit.

## The world of its time

Five audits in a row had each found one more way in which today's world differs from the world of an old entry: a threshold, a
name, a service's instances, two edits in a row. Each fix had added a field to the gate's list of edits. The sixth finding made me
list the differences instead, and there were more: the inventory's `version`, a service that was retired when it was deployed,
an event from before its subject joined, a renamed signal, `on_more_than`. The gate had none of these bugs, because it never reads
an entry in any world but that entry's own.

| option | |
|---|---|
| Extend the list to whole policies, absences and versions | Not built. It is a second, partial model of a world, and I had been wrong four times about what it must hold |
| A replica passes through each `Configure` as the gate does, starting from the world that its checkpoint names | **Kept** |
| The same, fetching that world from the log and not storing it | Not built. It saves 1.1 MB a checkpoint (14 MB at ten times the fleet), but a restart could then wait on the archive |

0.4.0's `experiments/edits/compare.py` tells 500 random stories of 16 steps, with every sort of edit, to a real gate. It compares a replica
that reads the log afterwards with that gate, and then lets it meet a live one. Times are CPU-seconds at 40,000 services, three runs each.

| | the list of edits (`3d1ac55`) | the world of its time |
|---|---|---|
| Stories whose deploys differ from the gate's | 210 | 0 |
| ... whose conditions differ | 92 | 0 |
| Look-alikes forgotten, of 77 | 21 | 0 |
| Look-alikes imagined | 27 | 0 |
| A live worker takes one edit, apart from unpacking the new world | 0.015 | 0.021 to 0.026 |
| Reading ten edits from entry 1 | 0.03 to 0.05 | 1.4 to 1.5 |
| A checkpoint, before compression | 4.7 MB | 5.9 MB |

The stories edit far more often than a person would, so the first column is no rate. But the list had passed its own enumerated
tests, and this took minutes to write. The reference should have been the gate from the start.

Three things do not follow from the replay alone.

- A dispute is settled today about a deploy of then. So a failure before a deploy carries its threshold and count, which a peer takes on
  trust. The cited samples are still read from the log.
- Only the gate knows that it refused an edit for what was in force. It keeps the last such position for each version, and that is all that is left of the list.
- Compaction forgets by the window of its time. If an edit lengthens the window, replicas hold back on deploys that had already left it.

The stories found one bug in the new code's first hour, which the old code shared. A worker that pieced checkpoints together took a new
instance from the older piece, where it "had no past", and its service's deploys from the newer, so a deploy between the two did not reset it.
That was 4 of 600 stories. A service's series now come from one piece, dropped signals included, and none of 3,000 differs, even with
retractions, signals whose `of` changes, and policies with no deploys at all.

The stories compare replicas with the gate, so they cannot see what both get wrong. A model-run review and an audit found three such things.

| | |
|---|---|
| Renaming both the signal and the condition lost the failure, since its heir was sought by signal. Two wrong rollbacks on a real cluster | With no heir on that signal, it passes to every condition that a rollback rests on. The cost is a missed rollback, for 15 minutes, if a rollback is really moved to another symptom |
| A renamed condition started clear. In a loaded run with such edits, 95 of 3,003 required actions were missed, and 23 of 325 look-alikes acted on | A new name for an old definition inherits its state. It changes decisions, so it is in rules version 3 |
| The check of a disputed belief still read the log in today's world, and so lost samples that a lagging gateway had stored by name | It matches their names against the catalog |

## A deploy just after the edit

For one run of samples after a change, up to 30 s on a quiet series, a failing service is unknown. A deploy in that time
was rolled back to a version that was no better: 25 to 64 times in a chaos run that changes thresholds every 30 s. The checker called
those rollbacks right, so they were in no figure above. I left them for two releases. I had argued that holding back would instead miss
the bad deploy of a service that lies between the two thresholds, and that a miss is the worse harm. I had not measured that, and had taken
the two windows to be equally long. They are not: it takes a whole run to prove a failure, and one sample to disprove it.

So a replica now keeps, as a *precedent*, the run that fired the old condition, until a sample does not meet the new one.
0.4.0's `experiments/edits/threshold.py` deploys a service of three instances at a random time in the 30 s after a threshold is raised, 200 times for each figure.

| a sample every | far above both: rolled back for nothing, before | now | between the two: a bad deploy would be missed, before | now |
|---|---|---|---|---|
| 1 s | 17 | 0 | 0 | 3 |
| 2 s | 40 | 0 | 0 | 5 |
| 10 s | 162 | 0 | 0 | 30 |

That is 219 against 38. A miss also needs the deploy to be bad, where the needless rollback needs nothing more. The 38 could only go if the fold kept each
series' last value, which is a fifth column in the table that every sample touches.

I had also objected that this is "a second definition of firing, which the gate would not share". The gate need not share it. A precedent makes nothing
admissible, and only gives replicas a reason to hold back. It cites its own samples and its own threshold, so a peer can check it against the log.
The random stories found one slip: a cell that held only a precedent was doubted at the next edit, where the gate had it clear (2 of 1,500).

**That was a sixth of the problem.** The next audit counted again, from the raw samples: the precedent had protected 32 deploys, and 163 were still rolled
back. I had built for the story in my head, a service that has long been failing, and measured that story. In the runs, nearly all were one or two samples
into their *first* run when the edit cut it off. So a precedent now holds part of a run as well, and the samples after the edit complete it.
The same audit saw a rollback move to a condition that had been declared 13 s earlier and had not fired yet. That is handed a precedent too.

The checker follows the same rule, and counts such a rollback as wrong.
