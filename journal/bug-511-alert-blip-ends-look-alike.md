# Bug 511: three seconds of failed scrapes drained a host under test

**Found by** a model-run review of the open bugs, on real processes.

**Cause.** A fact that is an alert ended at any "resolved". Prometheus also resolves an alert when a scrape fails. Undos already waited for that reason, and look-alikes did not.

**Fix.** A resolved alert holds for `resolved_for_s`. A timer alone was the first plan, but a reboot can outlast it, and the host's errors then fire before the alert does. So the end is believed
only once the subject has reported without a pause for as long, by the same function as for an undo. Until then a symptom pages `outlived`. A subject that never sent a sample is not waited for,
since every tested host of a fleet that sends only alerts would otherwise be held for ever. The wait also lasts through a rename, a blink of the inventory and a full set of variants.

`PEERS_LAG_S` now has one definition, in `native/fold.c`. The two rules for a late "resolved" stay apart: a condition doubts a repeated firing, because firing causes an action, and a fact believes it at once, because firing prevents one.

**Tests.** `tests/evidence/facts/test_resolved_facts.py`, and `tests/stack/test_look_alike_alert.py` with a real Prometheus and Alertmanager.

**Cost.** Such look-alikes last five minutes longer. Waits are in a heap, so a step looks only at those that are due. Not timed.

## A long outage of the alert's own exporter

The host's other exporters kept it in touch, so the end was believed. An undo that rests on a resolved alert had the same fault.

**Fix.** Both now wait on while the alert's own target fails, if that outage began no later than the alert's end ([one table for succession](one-table-for-succession.md)).
An exporter that exits after its alert has resolved holds nothing up. The test is `tests/evidence/test_exporters.py`.

**Limit.** This needs `up`, and an alert that keeps `job` and `instance`.
