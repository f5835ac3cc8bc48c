# Bug 538: with Alertmanager's usual grouping, all pages share one PagerDuty incident

0.10.0 fixed this by [another rule](drills-and-incidents.md). What follows is the state in 0.9.0.

**Found by** a model-run comparison with prometheus/alertmanager 1587, against a real Alertmanager.

**Cause.** Alertmanager's `dedup_key` is a hash of the group, every page has `alertname="GalewatchPage"`, and Alertmanager was the only way to PagerDuty.

**Fix.** A `pagerduty` [receiver](receivers.md), whose `dedup_key` is the page's key. For those who keep Alertmanager between, the manual gives a route that groups by `key` and `number`.
With that grouping, a real Alertmanager sent two pages under two keys.

**What is left.** Under `group_by: [alertname]` pages still share an incident. Only another `alertname` for each would part them, and users' routes and silences match on that name.

**Why no fix is possible.** The group is made of the `group_by` labels alone, so two alerts with one `alertname` share it whatever else they carry. The manual promises that name, and 0.8.0's gives a route that matches on it. With a name for each page, that route would pass pages to the default receiver, which may wake nobody. Choosing by Alertmanager's configuration would still break silences, and would resolve no alert sent before the configuration changed.

**Attempts.** `experiments/alertmanager_grouping.py` sends two pages in five ways through a real Alertmanager 0.25.0 to a mock of PagerDuty. Each cell has the incidents that were then open, from one run.

| way | `[alertname]` (2 wanted) | Debian's `[alertname, cluster, service]` (2) | a route on `GalewatchPage` (2) | silenced by that name (0) |
|---|---|---|---|---|
| As now | 1 | 1 | 1 | 0 |
| An `alertname` for each page | 2 | 2 | **0**, and 2 at the wrong receiver | **2** |
| The key as the label `service` | 1 | 2 | 1 | 0 |
| Resolve the others, and fire all again | 1 | 1 | 1 | 0 |
| Ask for the groups, and add a twin with its own name if one is shared | 2 | 2 | 1, and **1 at the wrong receiver** | **1** |

Both ways that part the pages get past the operator's routes and silences. The label `service` helps with one configuration, but by reading it would clash with an inventory's own label, and with routes and templates that use it. So the default stays, and the bug is open.

**Test.** `tests/executor/test_receivers.py`.
