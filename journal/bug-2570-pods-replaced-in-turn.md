# Bug 2570: pods that are replaced as they fail hide a bad deploy

**Found by** a model-run review. The page came first, and the rollback in 0.10.0.

**How it showed.** After a deploy, one pod after another fired and was replaced, by the agent's own `delete_pod` or by anything else. Most never fired at once, so nothing was rolled back, and nobody was paged.

**Cause.** `deploy cut short` counted only pods that left with a bad run *under way*. One that had fired was taken for healthy, and put the count back to zero. So two bad samples from each pod paged, and three did not.

**Fix.** `Rollouts._with_cut_short` also counts a pod that leaves after it fired on the current version, if too few were firing for a rollback. When enough were, the count stays as it is.
Such a failure has its own rollback or page, and to replace all its pods may be the cure, as after an outage.

**Test.** `tests/gate/deploys/test_replaced_in_turn.py`. On real processes, with three pods and a `delete_pod` on `service_errors`, 0.8.0 paged nobody. Now the page came 61 s after the sixth replacement (one run each).

**Cost.** A patch that removes a firing pod counts its service's firing series. Not timed.

**What was left.** `Changes.inherit` passes no failure to a successor on a condition that a kind for instances or hosts reads, since that kind would act on a pod that it has not heard.
The rollback reads the same table, so it loses the heir too. It comes only once enough pods fire by their own samples, and otherwise the page does.
A fix needs a second table, or heirs that only rollbacks can see, in the fold and in the checker. [0.10.0 has the second table](the-true-rollback-or-none.md#heirs-on-a-shared-condition-2570-and-3120).
