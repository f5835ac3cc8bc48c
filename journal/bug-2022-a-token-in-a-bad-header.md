# Bug 2022: a malformed header put its token in the machine's output

**Found by** a model-run tester, with a token from a file that had Windows line ends.

**Cause.** aiohttp's parser quotes the bad line, and its server logs that and answers with it. The runner had the same fault, with its password.

**Fix.** Both use `wire/http.py`, which names the sort of fault and quotes nothing.

**Test.** `tests/wire/test_malformed_requests.py`.

**Cost.** The answer no longer shows which header was wrong.
