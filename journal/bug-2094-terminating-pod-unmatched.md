# Bug 2094: a terminating pod's JSON Lines paged as unmatched

**Found by** a model-run tester, on real processes of 0.8.0. The same samples by remote write paged nobody.

**Cause.** Only the decoders of other systems' formats asked whether a pod had just left.

**Fix.** The review of unmatched names, which every route passes, asks too. Above 100,000 series, a gateway that takes only JSON Lines has no aliases, and fetches them before it would page. Until then it still counted such events ([2236](bug-2236-a-large-fleets-terminating-pod.md)). Fetching them at the first rollout would cost every large fleet that memory for a counter.

**Test.** `tests/gateway/test_leaving_pods.py`.

**Cost.** Not timed. It adds a look-up for each unmatched name in a review.
