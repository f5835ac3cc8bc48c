# Bug 1150: the checker objects to an action in two random histories

**Found by** a model-run reviewer, on seeds 7100 to 7111 of `tests.check.rehearsed` with `rivals`.

**Seed 7103 was a wrong undo.** A second undo needs a whole healthy run since the first. A retraction left alone a row that had never fired, so it kept the date of its newest run, although that had been retracted.

**Fix.** `_keep_state` drops that date too. The test is that seed, in `tests/check/test_stories.py`.

**Seed 7109 is open,** and the gate is right. The host left under a veto at 182 s, came back at 330 s, and sent six healthy samples, where one is a run. The checker sees no recovery.
It has an expected failure in `tests/known_bugs/test_disagreements.py`.

## A review of the checker's changes for bugs 620 and 686

A model-run engineer who did not write them read them, and ran no counts.

| change | verdict |
|---|---|
| `_explain_lag` | As strict. It gives a late notice the reading that `show` gives a timely one |
| `World.cancel` | Slightly looser. A veto is left open only if a silence at that very log time may have ended the premises |
| `_was_well_on_undated` | As strict. It still gives one answer, which is now the manual's |
