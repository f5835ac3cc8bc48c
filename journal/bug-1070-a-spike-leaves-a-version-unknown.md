# Bug 1070: one spike and one silent instance leave a version unknown

**Found by** the checker, in a hard storm at ten times (seed 6110). One of 29,441 required actions got no decision.

**Cause.** By the next version's notice, one of three old instances had sent a healthy sample, one a spike, and one nothing.
Since the fix of [bug 624](bug-624-silent-instances-dilute-a-verdict.md), any instance in doubt put the silent ones in doubt too, and that made a majority. 0.7.0 rolls back, so this was a regression.

**Fix.** An instance with too few bad samples to fire puts silent ones in doubt only if no instance of that version was well, as in 0.7.0. One that fired, or whose samples are awaited or merged, still does.

**What was tried first.** The silent instance did report a second after the notice, still on the old version. A first fix counted such samples. It needed two stored fields, and guards against an inventory that lags behind an upgrade in place.
It also left most of the kind: in 14 small benchmark scripts with 20% spikes, 6 of 782 required rollbacks were still missed, since entries of `hosts` have no such samples.
I proposed to loosen the checker for those. A model-run review showed that this would weaken a promise of 0.7.0. With the rule restored, the first fix was dropped. What it alone would cover is [bug 1140](bug-1140-withheld-actions.md).

**Tests.** `tests/gate/deploys/test_spikes_in_verdicts.py`, and `test_a_spike_puts_silent_instances_in_doubt_only_if_none_was_well`.

**Cost.** If the spike was a real failure and the silent instance shared it, the rollback goes to a failing version, as it did in 0.7.0.
The same 14 scripts, with no survey of other causes, now miss none of 776 required rollbacks. Seeds 920000 to 921000 of `tests.evidence.histories` with `silence` give 995 right, 4 paged, 1 late and none wrong, as they did after bug 624.
