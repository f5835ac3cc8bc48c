# A start destroys nothing that `recover` could use

Bugs 2741 and 2743, and the chunk of decisions in 3001.

## The problem

A model-run tester damaged the open segment of all five members, each in another place. `recover` pieced the log together. But an operator first starts the members, and each then cut its segment at the damage.
After that `recover` lost acknowledged entries, and said that the disks lacked nothing. `backup` also accepted a member that had lost a sealed segment, and neither command looked for the chunks of decisions that a seal names.

## The rule

Before a disk in doubt loses any byte of its open segments, all of them are copied, as one set (`log/storage/survey.py`). `recover` reads each set as one more backup (`Remains.at_each_start`).
The copies go when the member has caught up. `backup` refuses a member that still has them, or that lacks a position or a chunk.

## Options

The property test damages every member's open segment by rot, zeros or a cut, and at random its snapshot, sealed segments and witness. It compares what `recover` keeps before and after a start, and then does both again.

| option | seeds that lose something, of 60 |
|---|---|
| Copy the one damaged segment, if it fails its checksum or the witness has seen more | 37 |
| **Copy all open segments whenever a disk in doubt loses a byte, and never overwrite a set** | 0 |
| Copy at every cut, in doubt or not | Not built. The usual cut is a write that a full disk tore, and the copy would then keep that member from starting |
| Cut nothing until the member has a quorum | Not built. Every job of the store assumes a tidy folder |

The first option passed its own tests, which damaged each disk once and left the witnesses alone. By reading, it had four holes: a lost witness made zeros pass for an unacknowledged write, a second start overwrote the first copy,
a segment that was set aside behind a damaged snapshot was not read, and the cut files voted with their partial last sectors against the whole ones.

A set is whole because an old copy of one segment may not follow today's copy of the one before it: a later leader may have rewritten that.

## A wrong guess

We first refused every backup with a gap. But `recover` itself keeps a log with a hole if a seal lies beyond it, and such a cluster could then never have been backed up again.
A folder cannot tell a file that it lost from one that every member lost, so the person says which, with `--accept-gaps`.

A model-run tester then found that the option accepted too much (bug 3221). With no seal beyond the gap, it wrote a backup that `recover` refused or cut at the gap. Such a backup is now refused.
The same tester damaged five real disks by rot and zeros, each in another place, and started the members twice. `recover` kept all 3,940 acknowledged events and every decision.

## The three admissions of 3001

| admission | on real processes |
|---|---|
| Neither command reports a damaged chunk | Half true. `backup` refused a damaged chunk, but not a missing one, and `recover` said nothing of either. Both now name it |
| A retraction after a signal's rename lists no decision, and says that it is complete | True. A dropped signal that read the same series now counts as the same one. If it read others, a decision that may have relied on it makes the list incomplete |
| A scale's undo from 0.8.0 subtracts too much | Already fixed with [bug 2361](bug-2361-a-scale-of-0-8-0-is-not-undone.md), but never run. A real 0.8.0 now decides it, and this release sends it to a real control plane |

## Tests and cost

`tests/recovery/test_after_a_start.py`, `tests/recovery/test_lost_history.py`, `tests/operations/test_retractions_across_edits.py` and `tests/actuators/kubernetes/test_scales_of_0_8_0.py`.

A disk in doubt needs room for one more copy of its open segments, about 32 MiB each, before it can start. `backup` and `recover` read the chunks once more. None of this was timed.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

A sealed segment that is damaged everywhere is pieced together, if each record is whole in some copy, or most copies agree on its sectors.

`backup` also refuses a member that has not yet replaced a damaged file. A gap with no seal after it is refused even with `--accept-gaps`, since a recovered log would end there.
