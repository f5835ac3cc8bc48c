# Bug 2364: a rotation revokes a new token that has the name of an earlier one in `client.json`

**Found by** a model-run tester.

**How it showed.** A person put her token `ada` in `client.json`, and a rotation rightly revoked it. She made a new `ada`, which never entered that file. The next rotation revoked that too, and said so.
Failed 2 of 2. It passed under another name, and on 0.8.0.

**Cause.** `cli/machine/rotate.py` revokes every name that any listed token's reason gives, even one that an earlier rotation has dealt with.

**Fix.** Tokens are listed in the order in which they were made, and a reason now names only an older one.

**Test.** `tests/operations/test_rotated_tokens.py`.

**Cost.** None.
