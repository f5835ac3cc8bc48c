# Bug 2023: a rotation revoked a person's token

**Found by** a model-run tester, with a token named `admin-20270109`.

**Cause.** `machine rotate` knew its own tokens by a pattern of their names.

**Fix.** Its token's reason names the one that it replaced in `client.json`, and it revokes only the tokens on that chain. Reserving the names would not have saved a token that exists already.

**Test.** `tests/scale/test_rotation.py`.

**Cost.** One more request, and `GET /v1/tokens` shows reasons.
