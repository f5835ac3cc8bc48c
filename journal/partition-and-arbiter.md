# A partition and an arbiter

## The problem

0.4.0's gate was one knot. `Slots` read samples, votes, holds and budgets directly, four versions of the rules ran through
28 branches, and an edit rebuilt everything. Trials as an operator found 58 faults, and about twenty were in that knot. Three
planned changes (a fleet that moves, shards, richer conditions) would each have rewritten it. So it was rewritten once.

## The shape

    log ──▶ partition (evidence, votes) ──levels──▶ arbiter (rules, actions, the sequence)

Nothing flows back. An earlier model of this protocol had shown why: with feedback applied as it arrived, shards gave other
decisions in 94 runs of 120. Both halves still run in one process, and there is one partition. What is settled here is the
interface, so that splitting it later changes no decision.

## Choices

**Steps at control records, not at ticks.** The plan was to decide at ticks 25 ms apart. That adds 12 ms on average, and
the leader would have to know when there is work. But the argument for ticks was only that the arbiter must not wait for
each partition at each record, and that is a matter of transport: a shard can send the batches of many steps in one message,
with a watermark. So each control record is a step, as before. Ticks were not built, so this is an argument and no measurement.

**Counts follow from a target's state.** 0.4.0 adjusted its budget counts in `begin`, `end`, `forget_shadows` and at each edit.
Faults 7, 9 and 29 were each a place where that was forgotten. Now one pure function says which *pools* a target is in (a
budget, "out of service", "has this kind unfinished"), and `Holdings.update` applies the difference. A windowed budget, a silent
host and a half-done drain are then one line each. Nothing of it is stored.

**Everything is frozen.** Cases, polls, targets and actions are replaced and never changed. That deleted the rule that each
change must announce itself to a checkpoint in progress, and gives seals the same bytes on every gate.

**No-feedback had four costs,** each solved by something that the replica echoes or the partition over-reports:

| the arbiter needs | without feedback |
|---|---|
| Votes from after the target's last action | A vote echoes `after`, and the partition counts those with the newest |
| A whole run of samples from after that action | The fold says nothing of quiet samples. The replica looks again every 0.5 s, and its vote's `dated_from` makes the partition read again |
| A redeploy of a version that was rolled back | The fold keeps repeated notices, and a pure function joins them with the rollbacks |
| To end a veto at a recovery that came and went between two steps | A level carries `went_at` |

The fold does not know that a further notice is a redeploy, so it resets no condition then. The rollback waits for newer samples
anyway, but another kind of action on the same condition did not: 1 of 400 random policies acted on samples from before the redeploy.
Now a level names the repeats that are newer than its symptoms, and the arbiter voids the symptoms if one follows a rollback. Telling the
fold of each rollback would be exact, but every replica's fold would need it too, at the same position. I did not build that. What is
left: the condition still reads as firing until its next run, and votes from before the redeploy count once that run has come.

One piece of feedback is left: a policy that would orphan an action in force is refused, and only the arbiter knows that.

**Silent hosts are swept, not timed.** A timer for each host is exact, but a first sample would have had to leave C to set it. A
sweep each second takes 6 ms. It looks one second ahead, so that its error is on the side of blocking.

**Which actions take a host out of service.** "Those that a `keep` rule names" was my first answer. It fails the user who adds a
second kind of drain and forgets its rule, which is the fault being fixed. So every action on a host does, unless it says
`stays_in_service`. Budgets are pooled only among kinds that `keep` rules name, or a reboot budget of one would be spent by any drain.
A real action ignores shadows of other kinds, since every new kind now starts as one.

## What failed

**I built a collapse.** A case whose votes were enough, but whose workers had not yet reported a fresh prefix, was looked at again
at every step. That is a handful of cases when all is well. On an overloaded host the gates fell 2 s behind in a storm, so no prefix
was fresh, so every open slot was in that set, so the gates fell further behind. One run missed 1,317 of 2,121 actions, and the gate
was still saturated a minute after the burst. 0.4.0 had an index of who awaits which prefix, and I had dropped it as clutter.

| replay of that storm's log, on one core of a busy host | CPU-seconds a second, at worst | in all |
|---|---|---|
| As first written | 2.51 | 33.0 |
| A report wakes only the cases that its prefix could confirm | 0.60 | 8.2 |
| A vote is counted without reading the evidence again, and a heartbeat reviews nothing | 0.27 | 4.3 |

The last two give the same digest. The lesson is the one in [Overload](overload.md): lag must never make work.

**Random policies found what my tests did not.** The checker's generator gave a rule's name to another rule while a need waited for it,
which crashed the fold. It also showed that a routine notice of the restored version hid the page for a rollback that did not help, and
that a run of six samples was dated by its last four.

**I deleted tests that still held.** They lived in the file about old rules. A review found about twenty, and they are back.

## Left as it is

- A relapse under a veto no longer pages. That page had four known faults, none of its 19 firings in the last audit was a relapse,
  and the veto is now listed with the holds.
- An action whose evidence turned is cancelled at once, so a person's later `cancel` finds nothing and casts no veto. `hold --kind` does.

## A pause that the last benchmark found

Every run had one pause of 0.5 to 1 s, which made machines unready. I guessed at the seal's snapshot, and then at the shared disk. A
profile showed recounts, and a snapshot showed why: with no feedback, the partition keeps a level for the undo of every host and
tenant. All 12,000 begin unheard, and all were read again in the same step, 60 s after founding. A fleet that never reports that
signal would have paused every minute. Each target now waits its own time.

Afterwards machines were always ready, and at 100 changes a second one was acknowledged in 71 to 100 ms at p99, where it had been 570 to 1,050.
That overstates the gain, since two clusters shared the host and not five. A cluster alone on another host had taken 216 and 393 ms before the fix.
