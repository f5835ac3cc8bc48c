# Bug 795: only the leader sent queries

It was a known issue, and a model-run tester showed it on real processes: with the leader's gateway hung, or its link to Prometheus cut, a faulty host was never drained.

**Cause.** Who asked depended on the log's leadership, and not on whether answers came.

**Fix.** [Any member takes over when the log shows no answer](dating-a-querys-answer.md#who-asks). A late answer or failure is dropped if another member has answered meanwhile. An answer that cannot be stored now counts as a failure and pages, which a model-run review had found missing (part of bug 2095).

**Test.** `tests/gateway/test_query_turns.py`.

**Cost.** While the policy has a query, each member asks a gate one small question twice a second. A query that fails for all is tried by all five. Neither was timed.
