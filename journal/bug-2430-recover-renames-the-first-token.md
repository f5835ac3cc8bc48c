# Bug 2430: `recover --yes` renames the token that it keeps

**Found by** a model-run tester, on real processes.

**How it showed.** The first token and another person each held a host. After `recover --yes`, a `release` with that same token lifted both holds, and the host was drained.
`token revoke admin` then said that the token was revoked, and it went on to drain another host. Failed 2 of 2, and passed with `--keep-tokens`.

**Cause.** `_orders` in `recovery/rebuild.py` grants the kept token anew as `admin-` and eight digits, and nothing says so. Holds go by name, so its sender has had none, and lifts all.
The ledger accepts a revocation of `admin` although that name is revoked already.

**Fix.** A recovery that keeps the first token leaves it as it is, and revokes the others one by one. The ledger refuses to revoke `admin` a second time.
A rotation and `--revoke-tokens` must make a new token, which cannot be named `admin` in a ledger that 0.8.0 also folds. So where a token `admin-XXXXXXXX` has had no hold itself,
its release lifts only those of `admin` and of other such tokens, if there are or were any.

**Tests.** `tests/recovery/test_first_token.py`, and `tests/gate/orders/test_each_persons_word.py`.

**Cost.** One entry for each revoked token, at a recovery.
