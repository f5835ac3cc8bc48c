# Testing the core and the twenty runbooks

A model-run tester found bugs 2340 to 2344, all in recent fixes.

**Under faults.** Three recorded runs had 31 faults and 3,826 actions. One had 40,000 services and slow reasoners, and one changed machines and recovered a backup. Nothing acknowledged was lost, and nothing ran twice. Soaks of ladders, of the telemetry routes, and of the runner with Kubernetes passed.
The outside checkers objected to three things, each wrongly: a protected host that a stop had blocked first, steps that ended `done` despite a stop and were judged, and outcomes that only the original or only the recovered cluster had judged yet.

**The runbooks** ran on five machines, with a real Prometheus, made-up metrics, decoys and a mock webhook.

- Alone, with shortened durations, each did what the cookbook says.
- Together they ran twice, once at their own durations except for nic-errors' hour. Overlapping ones both applied: a dead worker was both restarted and fenced, and success-rate rolled a canary back before canary did.
- In the slow run, notify took no action. Its counter probably rose before the first scrape. It acted in both other runs.

**Fixes that held.** Bug 2036's held when a freeze began by an edit, by a new label, or while all machines were dead. Bug 2281's was tried only in process: of 150,000 random matchers, none that 0.8.0 accepts raised an error.

**Known bugs that still show:** 134, 138, 2016, 2073, 2081, 2091, 2092, 2093 and 2101.

**Leads.** The first two were seen only in process.

- Giving a step that has run the verb `drain_host` makes it count as a drain, so an added last step follows.
- If a deploy comes between a new signal's edit and its first sample, the old version counts as well on it.
- A kind whose actuator is unset pages that its `rate` is used up, though nothing ran.
