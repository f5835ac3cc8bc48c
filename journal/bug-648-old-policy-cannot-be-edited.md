# Bug 648: an upgraded cluster could not edit a policy that named a signal `*_total`

**Found by** a model-run tester, in an upgrade from 0.7.0. It was a regression, from the fix of bug 525.

**Cause.** Every new policy was refused if a name ended in `_total` or read like a query. But JSON Lines, files and OTLP's gauges and deltas can have such names,
and the cluster was acting on one. No threshold could be changed until the senders were.

**Fix.** An edit is refused only for names that the policy in force lacks. `init` and `policy check` have no cluster to ask, and refuse all.

**Test.** `tests/operations/test_configuration.py::test_an_edit_may_keep_a_name_that_would_be_refused_as_a_new_one`.

**Cost.** None. A new `*_total` that is no counter must still be renamed by its sender.
