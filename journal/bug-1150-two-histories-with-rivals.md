# Bug 1150: the checker objects to an action in two random histories

**Found by** a model-run reviewer, on seeds 7100 to 7111 of `tests.check.rehearsed` with `rivals`.

**Seed 7103 was a wrong undo.** A second undo needs a whole healthy run since the first. A retraction left alone a row that had never fired, so it kept the date of its newest run, although that had been retracted.

**Fix.** `_keep_state` drops that date too. The test is that seed, in `tests/check/test_stories.py`.

**In seed 7109 the gate was right.** The host left under a veto at 182 s, came back at 330 s, and sent six healthy samples, where one is a run.
A series that returns starts clear, so those changed no state, and the checker never looked. In bug 1141 it erred the other way: it took the removal of a failing instance for a recovery.

**Fix.** The checker keeps the series that left unwell (`galewatch_lab/check/evidence/absences.py`).

- After such a departure, a veto surely ends only by a later run of the others.
- Once the series is back, the veto surely stands until it has had a healthy run. For 12 s after that either is allowed, since the gate looks every ten.
- An emptied host's undrain is forbidden if no instance reported after its reboot. It is required only where [bug 2330](bug-2330-a-dead-host-is-undrained.md)'s rule allows it.
- The sieve keeps all samples of a target that may be under a veto, and of its instances.

**Tests.** `tests/check/test_absences.py`, with five planted bugs: three gates that act too soon, and two that never act.

On 131 random histories, 2,466 actions were required before and 2,461 after. The gate changed too, which shifts the histories. One of the new ones showed [bug 2441](bug-2441-an-outcome-overlooks-a-newcomer.md).
With the gate unchanged, on 53 of them, the count went from 1,267 to 1,266.

## A review of the checker's changes for bugs 620 and 686

A model-run engineer who did not write them read them, and ran no counts.

| change | verdict |
|---|---|
| `_explain_lag` | As strict. It gives a late notice the reading that `show` gives a timely one |
| `World.cancel` | Slightly looser. A veto is left open only if a silence at that very log time may have ended the premises |
| `_was_well_on_undated` | As strict. It still gives one answer, which is now the manual's |
