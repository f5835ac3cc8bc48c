# Bug 2021: a revoked token gave orders with a late body

**Found by** a model-run tester. Headers came before the revocation, and bodies ten seconds after it. A host was drained, and the policy replaced.

**Cause.** Tokens were checked when a request's headers came. Orders then told the leader to take them under any tokens, and stops, refusals and new tokens gave no basis at all.

**Fix.** Each of those writes goes through `while_authorized`, which checks the token and gives the leader the index of the tokens that it used. The leader declines it if they have changed, and the gateway checks again.
Telemetry's routes check again after the body. If an earlier copy of the write may have been appended, the answer is 503, since 401 would say that nothing was done.

**Test.** `tests/gateway/test_late_bodies.py`, on twelve routes.

**Cost.** One more round for an order that meets a change of tokens, and nothing otherwise.

The first version gave up if that change had yet to commit, so 35 of 262 stops got 503 while tokens changed 20 times a second. It now tries for 2 s.
