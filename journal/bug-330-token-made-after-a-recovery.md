# 330. After `recover --yes`, making a token again brings the revoked secret back

Found by a model-run tester of the operator's tools, who tried the fix of [301](bug-301-token-made-again-is-the-revoked-one.md).

**Cause.** Recovery keeps the caller's secret and may rename it. The same request then had no receipt, and made the same secret.

**Fix.** The generation and the author go into the secret.

**Test.** `tests/system/test_recovering_whole.py::test_a_token_made_anew_under_an_old_key_is_not_the_revoked_one`. The script passes.

**Cost.** After `recover --keep-tokens`, repeating a request whose token still stands is refused because the name is taken.
