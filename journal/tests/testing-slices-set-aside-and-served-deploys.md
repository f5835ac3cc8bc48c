# Testing the fixes of sliced workers, entries set aside and deploys that served

A model-run tester tried these on real processes, on a busy host. It found bugs [2400](../bug-2400-deploy-that-never-served-is-excused.md), [2401](../bug-2401-alert-passes-for-serving-well.md),
[2402](../bug-2402-renamed-heartbeat-forgets-a-dead-host.md), [2403](../bug-2403-second-stop-resolves-lost-facts-page.md) and [2404](../bug-2404-deaths-on-two-entries.md).

**What held,** in one run each:

- With two workers a machine, services and hosts fell silent under `silent_for_s: 10`. After 7 s, every machine's first replica process was killed, or all of them, or every gate, or the services were regrouped. All 16 actions came within 11 s, and all 8 undos came.
- The wait of 8 s does not add to a reasoner's 7.6 s: the rollback came 8.0 s after its alerts.

**Changed checks,** by reading:

- `tests/replica/test_sliced_votes.py` covers the four deleted scenes, and adds a bound of 5 s on each slot. In one way it is weaker. Three of the old tests named the action that must come, and the new one only compares slices with whole workers. If both lost the undo, it would pass.
- `tests/gate/test_failing_gate.py` is stricter, since a hold that is set aside must now get its refusal.

**Not tried.** A recorded run under load, partitions, bug 2206's and 2086's own cases, and most earlier cases. The fixes of bugs 355, 453, 501, 1140 and 157 landed too late to attack. After them, bug 355's case still failed, and `hotfix_rolled_back` passed.

**Leads.**

- With no `settles_s` or hold-down, an action on a silence was repeated 0.8 s after the last. In process, 0.8.0 also repeats sooner than `silent_for_s`.
- By reading, renaming a silence's condition starts its clock afresh, since `FleetView.arrivals` goes by name.
