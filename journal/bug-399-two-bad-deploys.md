# Bug 399: two bad deploys were excused by each other's dependants

**Found by** following a model-run tester's lead, in process only.

**How it showed.** Two services with one healthy dependency were deployed, and each broke its own dependants, which used that dependency too. Both were excused.

**Cause.** Each one's victims were taken for witnesses against the dependency. A failing deploy upstream silenced a witness only once a dependency had recovered.

**Fix.** It does so whenever the dependency is seen to be well.

**Test.** `test_two_bad_deploys_are_not_excused_by_each_others_dependants`.

**Cost.** An outage that does not show in the dependency itself has fewer witnesses. It was not timed on real processes.
