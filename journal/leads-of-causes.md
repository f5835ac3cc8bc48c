# The testers' leads on causes and votes

All were tried in process, and none on real processes.

| lead | result |
|---|---|
| The fleet fails 20 s before a deploy that all depend on | [Bug 398](bug-398-fleet-that-failed-first.md), fixed |
| Two bad deploys share dependants | [Bug 399](bug-399-two-bad-deploys.md), fixed |
| A worker joins and never votes | [Bug 400](bug-400-worker-that-never-votes.md), fixed |
| An outage begins between a deploy and its first scrape | No bug found. A dependency, a rack and the fleet are each named: `test_an_outage_between_a_deploy_and_its_first_scrape_is_the_cause` |
| A whole cycle fails within one sample | Its deploy is blamed, which is unchanged. The log is the same as when that deploy broke the cycle, where bug 175 requires the rollback. So an innocent deploy can be rolled back there |
