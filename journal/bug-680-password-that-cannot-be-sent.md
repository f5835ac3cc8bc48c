# Bug 680: a webhook's password outside Latin-1 is accepted, and cannot be sent

**Found by** a model-run test of the runner's passwords.

**Cause.** aiohttp encodes a URL's password as Latin-1, so each call raised `UnicodeEncodeError` before anything was sent.

**Fix.** `actuators/http.py` writes the header itself, from the bytes that the URL spells: UTF-8, as in RFC 7617, unless they are given with `%`. That covers actuators, pagers and
a polled inventory. The runner takes a password in UTF-8, and says so in its challenge. Neither side normalises it.

**Test.** `tests/actuators/test_passwords.py`, and the awkward passwords of `tests/runner/test_answers.py`.

**Cost.** A letter such as `å` used to go as one Latin-1 byte, and now goes as two. A server that wants the old byte needs `%E5` in the URL.
