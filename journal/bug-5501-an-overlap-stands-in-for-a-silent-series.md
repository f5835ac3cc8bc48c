# Bug 5501: one exporter's replacement stood in for another that was silent

**Found by** a model-run tester, on real processes. A site had two exporters that differed only in `instance`, and the first fell silent. The second's replacement then ran beside it for 25 s, and the waiting action went. With no replacement it waited.

**Cause.** The roster gave a silent series' place to the first newcomer of its family. That newcomer fitted two stories, since it might also replace a series that was still there. A sender with no stale markers needs no overlap, because its old series counts as present for `unknown_after_s`.

**Fix.** A newcomer takes no place while an older series that is present could still give way to it. `lost` does not page for a series that has such an heir in sight.
Waiting until the newcomer is `unknown_after_s` old was not built: a rival that ended by silence is noticed later than that.

**Tests.** `test_one_exporters_replacement_does_not_stand_in_for_another_that_is_silent` and `test_one_of_several_exporters_has_moved_once_the_others_have_outlasted_the_overlap`.

**Cost.** If several series differ only in their addresses, one that stops and then reports from a new address ends the wait `unknown_after_s` later. A lone exporter's move, and a return to the same address, cost nothing. The search compares a site's series in pairs, only while one has an heir in sight or is absent, and was not timed.

**Left.** Under a query's aggregate there is only a count, and an overlap brings that back up. This was shown with a real Prometheus and the fold in one process, and has an expected failure. Making every recovered count last `unknown_after_s` would close it, but would add that delay to each failed scrape, so it was not built. The query would have to name its series.
