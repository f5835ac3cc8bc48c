# Bug 2751: The checker missed three kinds of recovery, and so faulted right actions

A model-run tester found them in simulated histories (`python -m tests.check.rehearsed SEED SEED FLAG...`). Each was a false `ADMISSIBLE`.

| History | Cause | Fix |
|---|---|---|
| 5025 `rivals` | A host recovered, a person undid the action, and the later part of the recovery was retracted. The checker looked for a healthy run only after the undo. | If the recovery came first, the veto is left open while the symptom is still gone and a whole healthy run since the action remains. |
| 5005 `rivals items undos` | A labelled series whose samples were all retracted fell silent. It kept the host unknown, although the series that had fired recovered. | Beside a retraction, a series that fell silent while clear is left out. One that had fired still counts. |
| 5034 `rivals holds undos` | A healthy run spanned a deploy notice that may have reset nothing. The checker allowed either state, but counted the run as cut. | Where it asks what is possible, it also counts the run without that notice. |

**Test.** `tests/check/test_doubted_recoveries.py` has one case for each that failed before, and five controls that must still be refused.

**Cost.** None to the product, which is unchanged. Nothing was run on real processes.
