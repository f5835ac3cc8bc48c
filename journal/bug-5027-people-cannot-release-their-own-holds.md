# Bugs 5027 and 3708: people could not release their own holds

**Found by** model-run testers. After her group went from `team=pay` to `team=~pay|billing`, a person was refused the release of her own hold by selector. Nor could a team release its hold on a host that had since gone to another team, or left the inventory.

**Cause.** `_may_lift` compared the scopes' texts. And a release by name was checked against the target's labels, though it lifts only its sender's own.

**Fix.** A scope takes in another if each of its matchers is one of the other's, or matches the one value that the other allows. That is sound for any inventory. Two different regexes are not compared, so such a release still needs an unscoped token. A release by name is no longer checked against labels.

**Tests.** `tests/gate/orders/test_scopes.py`.

**Cost.** None on any hot path, so nothing was timed.
