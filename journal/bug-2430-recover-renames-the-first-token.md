# Bug 2430: `recover --yes` renames the token that it keeps

**Found by** a model-run tester, on real processes.

**How it showed.** The first token and another person each held a host. After `recover --yes`, a `release` with that same token lifted both holds, and the host was drained.
`token revoke admin` then said that the token was revoked, and it went on to drain another host. Failed 2 of 2, and passed with `--keep-tokens`.

**Cause.** `_orders` in `recovery/rebuild.py` grants the kept token anew as `admin-` and eight digits, and nothing says so. Holds go by name, so its sender has had none, and lifts all.
The ledger accepts a revocation of `admin` although that name is revoked already.

**Test.** The expected failure is in `tests/known_bugs/test_recoveries_and_moves.py`.
