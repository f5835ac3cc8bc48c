# 301. A token that is made again under the same key brings the revoked secret back

Found by a model-run tester of the operator's tools. A job made `prom` under a fixed key, the token leaked and was revoked, and the job made it again with other roles.
The leaked secret then had those roles.

**Cause.** The secret followed from the caller's token, the key and the name, while the receipt covers the whole request.

**Fix.** The secret follows from the whole request too. A request whose receipt 0.6.0 made still gets its first answer.

**Test.** `tests/system/test_recovering_whole.py::test_a_token_made_anew_under_an_old_key_is_not_the_revoked_one`. The script passes.

**Cost.** One more HMAC. Not timed. The very same request, once 40,000 later ones have pushed its receipt out, still makes the same secret.
