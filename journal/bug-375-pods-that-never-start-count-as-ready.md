# Bug 375: under Prometheus discovery, pods that never started counted as ready

**Found by** the model that fixed [368](bug-368-departed-pods-outvote-successors.md), with a variant of its script.

**How it showed.** v1's pods were replaced by pods that never became ready or answered a scrape. Nobody was paged in 150 s. 0.6.0 does the same.

**Cause.** If no instance of a service is up, the scrapes are taken for the fault, and all count as ready. That overruled Kubernetes's own word.

**Fix.** A pod that Kubernetes service discovery says is not ready does not become ready by that rule. The variant now pages `deploy not ready`.

**Test.** `test_pods_that_kubernetes_has_replaced_do_not_outvote_unready_ones` in `tests/discovery/test_successors_and_namesakes.py`.

**Cost.** Such pods do not keep their hosts from a drain, as with Kubernetes discovery. Not timed.

**Pods that cease to be ready.** They stayed ready if all ceased at once. Kubernetes's word now counts for those too.
`test_pods_that_kubernetes_says_are_no_longer_ready_are_not` holds it.

**Without Kubernetes service discovery.** The list is the same whether successors are dead or only their scrapes fail, so neither `ready` nor its opposite is safe.
The service is now `unconfirmed` ([438](bug-438-probed-last-instance.md)): its hosts are kept, and its deploy pages after a minute. So does one whose instances are never listed.
The seeded test of bad deploys in `tests/discovery/test_unheard_services.py` holds that. A service whose scrapes always fail pages after each deploy.

**No guess makes an instance ready.** Dead successors were still listed as ready, beside the mark. Now only those that were ready stay so.
Making those unready too was rejected: an outage of the scrapes would then count against a fresh version.
The change first cost a service whose pods never answer a scrape its rollbacks, since no version had been ready. So verdicts go by the old presumption (`presumed_census`).
The tests are in `tests/discovery/test_absent_targets.py` and `test_unheard_services.py`.
