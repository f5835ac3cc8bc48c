# Bug 400: a worker that joined and never voted kept its zone's groups

**Found by** a model-run tester of the core, by reading. It was reproduced in process only.

**Cause.** Each join, and each report of a worker that is still loading, counted as a sign of life. So one in a crash loop was never gone.

**Fix.** A worker that has been heard for 60 s without voting loses its groups, if its zone has another. It gets none back for ten minutes, unless the other fails too.

**Tests.** `test_a_worker_that_joins_and_never_votes_loses_its_groups_for_a_while`, `test_a_worker_that_was_stuck_takes_over_from_one_that_dies`.

**Cost.** The roster has one more field, with a default. A worker that takes over a minute to load leaves its groups to its zone's log member for ten minutes.
