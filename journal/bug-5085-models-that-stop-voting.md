# Bug 5085: the agent stopped acting after a refresh, or after an outage of its model

**Found by** a model-run tester, on real processes. **The third part is open.**

| How it showed | Cause | Fix |
|---|---|---|
| After `machine add` or `refresh`, later bundles' calls carried no key, and got 401 | Rewriting `cluster.json` dropped the founding reasoner, which is also the list of servers that may get `OPENAI_API_KEY` | It stays if one of its models has no credentials of its own |
| A proxy closed each connection for 100 s, and every machine spent its hour's tokens | Only a refused connection was refunded | So is any connection that ends before an answer begins, unless it timed out |
| After a 429 with `Retry-After: 3600`, writing a new key into the same file and setting the reasoner again changed nothing | A worker is given only the setting's text, which is the same | None yet. The assignment would have to carry the setting's position. |

**Tests.** `test_5085_*` in `tests/models/test_trusted_servers.py` and `tests/models/test_models.py`. The one in `tests/known_bugs/test_unknown_outside.py` is expected to fail.

**Cost.** A proxy that hangs up after the provider has begun work looks the same, so such calls may be billed and not counted. The pause after each failure bounds them.
A folder that an earlier release has rewritten has lost the list: set `OPENAI_BASE_URL`, or put the key in the setting.
