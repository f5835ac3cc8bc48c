# Bug 680: a webhook's password outside Latin-1 is accepted, and cannot be sent

Found by a model-run test of the runner's passwords. aiohttp encodes a URL's password as Latin-1, so each call raises `UnicodeEncodeError` before anything is sent.
Not fixed: `settings set` should refuse it. `tests/known_bugs/test_passwords.py` is an expected failure.
