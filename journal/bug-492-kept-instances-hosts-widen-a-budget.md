# 492. Under Prometheus, the hosts of kept instances still widened the drain budget

Found by the model-run tester of [471](bug-471-held-back-hosts-widen-a-budget.md)'s fix, on real processes.

Prometheus stopped listing 60 of 80 hosts, which had run a service that another job still listed. Ten of the other 20 were drained, where 3 are allowed, and nobody was paged.

**Cause.** The source keeps such an instance for ten minutes, and gave its host as found. So the guard never marked it.

**Fix.** The source marks that host `unlisted` itself.

**Test.** `test_the_host_of_an_instance_that_is_only_kept_widens_no_budget`.

**Cost.** None.
