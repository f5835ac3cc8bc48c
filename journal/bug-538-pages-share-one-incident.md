# Bug 538: with Alertmanager's usual grouping, all pages share one PagerDuty incident

**Found by** a model-run comparison with prometheus/alertmanager 1587, against a real Alertmanager.

**Cause.** Alertmanager's `dedup_key` is a hash of the group, every page has `alertname="GalewatchPage"`, and Alertmanager was the only way to PagerDuty.

**Fix.** A `pagerduty` [receiver](receivers.md), whose `dedup_key` is the page's key. For those who keep Alertmanager between, the manual gives a route that groups by `key` and `number`.
With that grouping, a real Alertmanager sent two pages under two keys.

**What is left.** Under `group_by: [alertname]` pages still share an incident. Only another `alertname` for each would part them, and users' routes and silences match on that name.

**Why no fix is possible.** The group is made of the `group_by` labels alone, so two alerts with one `alertname` share it whatever else they carry. The manual promises that name, and 0.8.0's gives a route that matches on it. With a name for each page, that route would pass pages to the default receiver, which may wake nobody. Choosing by Alertmanager's configuration would still break silences, and would resolve no alert sent before the configuration changed.

**Test.** `tests/executor/test_receivers.py`.
