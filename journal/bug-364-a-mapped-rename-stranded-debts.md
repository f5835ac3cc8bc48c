# Bug 364: renaming a signal by `labels.signals` left a debt that could never be paid

**Found by** a model-run tester of runs and recoveries. Drained hosts stayed drained on healthy samples, and paged. The fix of bug 144 caused it.

**Cause.** A metric's name is part of its variant only while it is mapped, so the unchanged series came back under another hash.

**Fix.** At such an edit, each variant of a series that owes leaves a debt with no labels, which any new variant may take. One debt would not do, since a healthy
disk could pay it. Leaving the name out of the hash would have stranded the debts of every mapped metric at the upgrade.

**Test.** `test_a_debt_is_paid_after_a_rename_that_maps_the_old_metric`. The tester's script passes.

**Cost.** On such a host every variant must show a healthy run, and a person is paged if one does not return. The debt of an unlisted pod keeps its old hash, and lapses. Not timed.
