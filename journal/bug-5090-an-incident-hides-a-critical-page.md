# Bug 5090: an incident of low severity swallowed a critical page

**Found by** a model-run tester of 0.10.0, on real processes with a mock PagerDuty.

**How it showed.** Five hosts of a rack awaited approval of a kind with `severity: info`, so PagerDuty had the incident as info. A minute later a sixth awaited approval of a critical kind, and PagerDuty got nothing.

**Cause.** An incident's page was raised again only for a new *kind of page*, and every approval is of the kind `approve`. Its severity was merely reworded, which no receiver is sent. Within the first minute even a new kind only triggered the open episode again, which notifies nobody.

**The same mistake elsewhere.** A page that several kinds share, such as `unstarted` or a budget's, told of a further target only after its back-off, which grows to an hour. So did an overflow page. The test shows the first.

| Option | Verdict |
|---|---|
| Put the action's kind into the kind of page | It misses the first minute and the shared pages. It also changes the detail `pages`, which people route by |
| Compare with the page's own severity | It needs no new state, but that severity covers all receivers. Once one team's host is critical, another team's critical host would be no news |
| **A cause that is more severe than all that a receiver has been told of is always news** | Chosen. An incident notes that severity for each receiver. A shared page works it out from its sources |

**At the upgrade** nothing says whether a standing incident's severity had risen in silence. So one whose members name a severity above `info` is raised once more.

**Tests.** `tests/gate/incidents/test_severities.py`, whose seeded walk has two teams, recoveries and restarts. A first version of one test failed after the fix too: its critical host already had an action that awaited approval, which rightly blocks a second.

**Cost.** A source that joins a page looks at the others until each of its receivers has one as severe, which is usually the first. A review of an incident reads each member page's severity once for each receiver. Neither was timed.
