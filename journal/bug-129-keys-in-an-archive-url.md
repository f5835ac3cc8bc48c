# 129. Keys in an archive's URL go into the log

Found by model-run testers of the clients and of the operator's tools. A query, or a password with a slash in it, was logged and shown to readers.

**Cause.** The check asked a URL parser for a user. A slash ends the authority, so the parser saw none. Nothing looked at the query, and an
archive in `cluster.json` was not checked at all.

**Fix.** An archive's URL may have no `@`, `?` or `#`, and its host and port must be well formed. The founding setting is checked too. The same
mistake was in the other settings, where `user:12/rest@host` reads as a host, a port and a path. That is now refused as ambiguous.

**Test.** `tests/operations/test_secrets.py`. The script passes.

**Cost.** A prefix with one of those characters is refused. A key that was logged stays in the log, so the changelog says to change it. Not timed: it is one regular expression.
