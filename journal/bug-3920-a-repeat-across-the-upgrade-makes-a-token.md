# Bug 3920: an order for a token, sent again after the upgrade, made another

**Found by** a model-run audit of the promises, before 0.10.0 was released.

**How it showed.** 0.9.0 made a token with the role `operate` under an `Idempotency-Key`, and it was revoked. The same request after the upgrade made a new token that worked.

**Cause.** A repeat is known by the hash of its stored order. 0.9.0's `operate` is today's `admin`, and today's `operate` is stored in another field.

**The fix.** The gateway also looks for a receipt of the order as 0.9.0 read it, and then gives that first answer.

**Test.** In `tests/operations/test_orders.py`: `test_a_revoked_token_that_0_9_0_made_with_the_role_operate_is_not_made_again`. It runs no 0.9.0, since an order for `admin` is stored in the same way.

**Cost.** For that reason, an order for `operate` also counts as a repeat of one for `admin` with the same key, author, name, reason and lifetime. The answer names the role that the token has.
