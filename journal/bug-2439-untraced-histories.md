# Bug 2439: the gate and the checker disagree on six random histories

**Open.** **Found by** model-run fixers and testers, in rehearsals, and not on real processes.

| `python -m tests.check.rehearsed` | the checker says |
|---|---|
| `39 39` and `49 49`, with `rivals labels instances` | An action goes against a person's veto |
| `48 48`, with the same | Two undos are missed, and an outcome is wrongly `unknown` |
| `33 33`, with the same | A need is taken for a look-alike |
| `307 307 instances` | A need is never decided |
| `6 6 items instances` | An action stays pending |

**Cause.** It is not known, and no fix was tried. Both vetoes have retractions around them. In seed 39 the gate ends the veto by a recovery at position 8154, and acts at 8426.
One lead is that the checker's `World.retract` tries a recovery against every earlier retraction too.

**Test.** `tests/known_bugs/test_untraced_histories.py`. A seed's course changes with the gate, so one that begins to pass has not thereby been fixed.
