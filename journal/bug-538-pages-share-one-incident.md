# Bug 538: with Alertmanager's usual grouping, all pages share one PagerDuty incident

**Found by** a model-run comparison with prometheus/alertmanager 1587, against a real Alertmanager.

**Cause.** Alertmanager's `dedup_key` is a hash of the group, and every page has `alertname="GalewatchPage"`.

**Not fixed.** Under `group_by: [alertname]`, only another `alertname` for each page would part them. That name is documented, and users' routes and silences match on it,
so pages would go astray after an upgrade. It waits for a `pagerduty` receiver, whose `dedup_key` is the page's key.

**Meanwhile** the manual gives a route that groups by `key` and `number`. With that grouping, a real Alertmanager sent two pages under two keys. Without it, under one.
