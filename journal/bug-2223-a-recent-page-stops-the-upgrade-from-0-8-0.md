# Bug 2223: a recent page stops the upgrade from 0.8.0

**Found by** a model-run tester, on real processes. **Fixed** by `e05e7b5`, which raised the versions. No release had it. A cluster of 0.8.0 raised a page after its last seal, and was stopped and started on `2e43f29`. No machine became ready in 100 s, and events got 503. The gates disagree with the logged digest and start over, again and again. `gate_diverges` and `gate_down` page. With no page, or a seal after it, the cluster opens.

**Cause.** `2e43f29` changes what the fold yields, here by `Page.former` (`gate/state/pages.py:71`), but `RULES` was still 8 (`gate/records.py:28`). So nothing is handed over, and the new fold is held to 0.8.0's digests. By reading, its changes to holds' answers, verdicts, retractions and items' levels can do the same, as can every later change to the fold.

**Test.** None of its own. The tester's scene now passes on real processes.
