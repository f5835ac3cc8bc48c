# Bug 875: the fault `stale names` reports events that nobody sent

**Found** by the chaos test with that fault, which failed with `NOTHING_EXTRA`.

**Cause:** `/v1/log` began to show a sample's labels. The fault's probe sends the label `instance`, but wrote down the digest of an event without it.
In the failing run, each of its ten samples was in the log once, under the right host. The product was right.

**Fix:** the probe writes down the label that it sends. The test and the checker are unchanged, and now demand the right label too. It costs nothing.
