# Bug 502: only the first service's blank deploy notice in an hour pages

**Found by** a model-run tester of the fix of [474](bug-474-deploy-notice-with-no-version.md), on real processes.

**How it showed.** `db` and then `web` sent a deploy notice with no version. The page named only `db`, and the next rollback of `web` skipped that deploy.

**Cause.** All services share the key `no version`, and the gate pages once an hour for a key. The intake also names only the first such service of a request.

**Fix.** Not fixed, and no fix was tried. The page and the docs now say that other services may have sent such notices too.

A key for each service has no bound: one broken template would page for every service, and senders choose the names, which each gateway would keep.
The fix left to try is to carry the services in `Warn`, and make each a source of the one page for an hour, as blocked needs are. That changes a record and needs a timer in the gate.

**Test.** `tests/known_bugs/test_second_blank_notice.py` is expected to fail.
