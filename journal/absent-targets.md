# What an absent target still says

This rule was replaced in 0.10.0 by [one that logs both readings](two-stories-of-a-missing-target.md).

[Bug 2210](bug-2210-a-partial-list-changes-labels.md) showed that a late job changed labels. [The earlier rule](partial-target-lists.md) kept a rack, group, tenant or protection only if no listed target had one.
A seeded test with targets that disagree showed all of those changing, and versions too: the old code failed all 40 seeds.

Now a follower remembers each target for ten minutes, and `discovery/absences.py` refuses any change that the absent ones would undo. An edit, a value that no target had before, and a deploy's replacements pass at once.

## A new follower

A slow restart of Prometheus also changes the follower. Only the last option was built.

| Option | Verdict |
|---|---|
| Log the targets | Megabytes in each follower's notes |
| Store a disputed label with an empty value | Every host would carry the names of all its pods' labels |
| Let a new follower change no label for ten minutes | A restart is also how labels are edited |
| **Note how many targets each job has** | Until each is that large again, a change passes only if the targets as first seen explain the old value |

A follower with no notes, as after `init` or an upgrade, doubts only the loss of a label. If its first list is partial, a label may be added that a whole one would not add.

## A target that says nothing

Giving a subject every label that any target has was rejected: one pod's label would make a `select` cover its host and its tenant. A label comes when all agree, and stays while any has it and none disagrees or drops it.
So it can depend on the order in which a new subject's targets came.

## Wrong guesses

- Doubts were first kept as a set from list to list. A subject that one list lacked lost them, which the seeded test showed.
- A version was first doubted only if an instance was missing. A sidecar's `version` then won while its neighbour's job was late.

## Cost

CPU seconds of a third reading, in one process and not through a cluster, in turns at a load of 27 to 34:

| Targets | 0.8.0 | Now |
|---|---|---|
| 132 | 0.016, 0.008, 0.006 | 0.012, 0.012, 0.013 |
| 55,000 | 3.4, 2.3, 4.0 | 3.2, 3.6, 4.9 |

The larger peaks at 349 MB, against 192. The notes have one more part, and are logged whenever a job's size changes. A label that only a removed target lacked or disputed comes ten minutes late.

## Targets that left for good

The seeded test made its edits only in whole lists. So it missed [2382](bug-2382-a-departed-target-withholds-a-new-label.md) and [2383](bug-2383-a-departed-target-keeps-a-dead-host-ready.md), where an absent target outweighed what the listed ones said later.

A follower sees an edit by comparing two lists. A new one cannot, so the notes now name each label on which a subject's targets differ (`discovery/handover.py`). Past four subjects, a label counts as disputed for all of their sort.
Past 500 labels, all do. An edit of such a label that comes with a new follower still waits while a job is short.

Each of these inputs has two histories:

| The lists show | Taken as | Wrong if |
|---|---|---|
| A label is put on some targets, and in a later list the rest are gone | A late job: the label waits | They were removed |
| A label is put on all listed targets while one that lacked it is absent | An edit of the subject | That one returns without it |
| A host's only working target goes, long after the others failed | A late job: the host stays ready | The host died |

CPU seconds of a third reading, in one process, in turns at a load of 24 to 57. Neither 0.8.0 nor a cluster was timed.

| Targets | Before | After | Notes, in bytes |
|---|---|---|---|
| 132 | 0.027, 0.010, 0.011 | 0.013, 0.013, 0.029 | 17, then 266 |
| 55,000 | 4.3, 5.4, 5.4 | 5.4, 6.0, 4.0 | 21, then 286 |
