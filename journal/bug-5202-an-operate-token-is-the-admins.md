# Bug 5202: a request for an `operate` token gets the admin's

**Found by** a model-run tester, on real processes.

**How it showed.** An `admin` token was made under a key. A request for an `operate` token with the same name and key then got 200, with the admin's secret and role. If the first had been revoked, it got that revoked secret, and no token was made.
0.10.0 treats the second request as new, as does this code for the role `approve`.

**Cause.** `post_token` also looks for a receipt of the request with `operate` read as `admin`, in case it repeats one from before an upgrade from 0.9.0. Nothing checks that the receipt is that old.

**Status.** Open. Its test in `tests/known_bugs/test_core_of_0_11.py` is expected to fail.
