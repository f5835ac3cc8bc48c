# 2212. A model's replaced key is not read while the old one gets 429

Found by a model-run tester, on real processes.

A key's quota is spent, which providers answer with 429. The operator writes a good key to `secrets/NAME`. Every later call still has the old key, so no replica votes, and the faulty host is not drained. `reasoner_failing` does stand. By reading, setting the reasoner again with the new key would mend it.

**Cause.** `replica/models/chat.py:78` does not set `_was_refused` for a 429, as line 84 does for other statuses.

**Runs.** In 2 runs of 2 (one on 0.8.0), none of 88 calls in a minute had the new key. With 401 in place of 429, the next calls had it, and the host was drained.

**Fix.** The key is read again after a 429 too. A new key does not cut a `Retry-After` short: the manual promises no call until then, and a provider may limit the whole account.

**Test.** `tests/models/test_quotas.py`.

**Cost.** Not timed: one read of a small file after each 429.
