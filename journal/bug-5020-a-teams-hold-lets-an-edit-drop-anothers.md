# Bug 5020: a team's hold let an edit drop the admin's

**Found by** a model-run tester, on real processes. The admin held `drain_host` on a rack. A team's token held the same rack, which covered only its own hosts. An edit that renamed the kind was accepted, the admin's hold vanished, and another team's host was drained.

**Cause.** An edit may drop a held kind if a hold on all kinds takes its place. `_orphaned_holds` took any such hold of the same name, whatever its scope.

**Options.** Comparing the scopes mends the reported case. But with two unscoped people the same edit still ends Ann's hold on the strength of Bob's, and Bob releases his without knowing what else it stands for.
Widening Ann's hold to all kinds would keep the edit, but would put words in her mouth.

**Fix.** The hold that stands in must be the same author's, reach as far, and last as long. Anybody's will do for a veto that the agent cast. Otherwise the editor must release the hold by name, which the list of orders then shows.

**Test.** `tests/gate/orders/test_holds_across_edits.py`, for holds by name, by selector and by incident.

**Cost.** An admin who renames a kind that a colleague has held needs one more order. The check runs only at an edit that drops a kind, and was not timed.
