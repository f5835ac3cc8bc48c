# Bug 2354: after a key in a webhook's query changed, a stop did not reach its running action

**Found by** a model-run tester. The drain ran on, and only `former_actuator` was paged.

**Cause.** A denied attempt took a new password, but not a new query, which [may name another account](bug-313-drill-with-another-query.md).

**Fix.** It takes the new query too, to settle and abort. Action ids are unique, so another account can answer only `void`, and that answer is not believed. No `execute` is sent with such a login.

**Test.** `tests/executor/test_changed_keys.py`.

**Cost.** An attempt that truly is void then becomes `unknown`, and pages. Only a denied call takes this path, so nothing was timed.
