# 2236. Above 100,000 series, a terminating pod is counted as unmatched

**Found by** the model that fixed [2094](bug-2094-terminating-pod-unmatched.md).

**Cause.** Only the aliases showed which pods had left, and a large fleet's gateway keeps none for JSON Lines.

**Fix.** The catalog keeps a pod's names for a while after it has left, so a gateway with no aliases asks that. The pod's hour runs from its first such sample.

**Test.** `tests/gateway/test_leaving_pods.py`. Its first draft passed without the fix, since its index did not follow which series are present. 2094's case passes with 110,000 series.

**Cost.** One more look-up for each unmatched name in a review. Not timed.
