# Bug 5500: an exporter that failed over and back stopped every waiting action

**Found by** a model-run tester, on real processes, in the fix of [bug 5012](bug-5012-a-silent-series-ends-a-wait.md). A site's exporter moved to a second address, and was back at its first 15 s later. `wait_for` then blocked for good, and `lost` paged, although all was well. So did a second exporter that ran for 9 s beside the first. A plain move, in the same cluster, ended the wait.

**Cause.** An heir had to be born after the series that it replaced. One that returns within `unknown_after_s` still has its row, and so its first date. One that never left is older too.

| Option | Result |
|---|---|
| Date each newcomer to the roster at its newest sample | Not built. After a retraction of recent samples, or in one long batch, a sibling would pass for a newcomer and take a silent series' place. |
| Count each family's series, as under an aggregate | Not built. A count cannot tell whose heir a newcomer is, which is [bug 5501](bug-5501-an-overlap-stands-in-for-a-silent-series.md). |
| Each place remembers its last eight holders, and one of those is new when it returns | Chosen. |

A latecomer that leaves again within `unknown_after_s`, beside an older series of its family, is not awaited. An aggregate's count already had that rule.

**Tests.** `test_an_exporter_that_fails_over_and_back_leaves_no_series_missing` and `test_a_second_exporter_of_one_system_is_awaited_only_once_it_has_lasted`.

**Cost.** Up to eight numbers for each series of a site. Two exporters that begin within `unknown_after_s` of each other still count as two systems, so one that is replaced with an overlap at that age must be retracted. The manual now says so.
