# Bug 502: only the first service's blank deploy notice in an hour pages

**Found by** a model-run tester of the fix of [474](bug-474-deploy-notice-with-no-version.md), on real processes.

**How it showed.** `db` and then `web` sent a deploy notice with no version. The page named only `db`, and the next rollback of `web` skipped that deploy.

**Cause.** All services share the key `no version`, and the gate pages once an hour for a key. The intake also names only the first such service of a request.

**Fix.** Every blank notice leaves a [hole](holes-in-a-history.md), so no rollback skips it, and the service that fails gets its own `deploy cannot tell`.
The page `no version` is still one an hour. A key for each service has no bound: one broken template would page for every service, and senders choose the names.

**Test.** `test_a_service_is_paged_for_though_another_has_had_this_hours_page_about_blank_notices`.

**Cost.** The second service is named only when it fails.
