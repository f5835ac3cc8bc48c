# Bugs 5027 and 3708: people could not release their own holds

**Found by** model-run testers. After her group went from `team=pay` to `team=~pay|billing`, a person was refused the release of her own hold by selector. Nor could a team release its hold on a host that had since gone to another team, or left the inventory.

**Cause.** `_may_lift` compared the scopes' texts. And a release by name was checked against the target's labels, though it lifts only its sender's own.

**Fix.** A scope takes in another if each of its matchers is one of the other's, or matches the one value that the other allows. That is sound for any inventory. Two different regexes are not compared, so such a release still needs an unscoped token. A release by name is no longer checked against labels.

**Tests.** `tests/gate/orders/test_scopes.py`.

**Cost.** None on any hot path, so nothing was timed.

## A release that another's had overtaken

In the console, Bob's release of his own hold was refused as stale if Alice had released hers meanwhile. All holds on a target were one switch. A release that names whose it lifts is now stale only if that person's hold is newer than its prefix.
A veto's release keeps the old rule. The test is in `tests/gate/orders/test_what_a_restraint_binds.py`.
