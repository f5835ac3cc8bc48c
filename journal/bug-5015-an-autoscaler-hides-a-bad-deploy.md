# Bug 5015: beside an autoscaler, a bad deploy got neither a rollback nor a page

**Found by** a model-run tester, on real processes. Fifty pods fired and were replaced in turn, while an autoscaler removed one healthy pod every 20 s. A twin service with no autoscaler paged `deploy cut short`.

**Cause.** `_with_cut_short` set its count of failed pods to zero whenever a healthy one left.

**Fix.** A healthy departure now outweighs one pod that had fired. Keeping the count whole was not built: a test rightly wants no page when every other pod to leave is healthy, and a version's rare failures would add up in the end. So it pages when most of the pods that leave had fired, which is the majority that a rollback asks for too.

**Test.** `test_pods_that_fire_in_turn_page_although_an_autoscaler_removes_healthy_ones`.

**Cost.** The page ends later, after as many healthy departures as there were failures beyond the service's width. An autoscaler that removes as many healthy pods as fail still hides them.
