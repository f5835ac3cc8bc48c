# Bug 632: snapshots from before an upgrade repeated an action

**Found by** a model-run tester, on real processes. They were taken under 0.7.0, and put back after 0.8.0 had drained a host. The target refused the first new drain, which merely failed, and took the second.

**Cause.** A refused fence shows a loss only if the log has been away, and the absence at an upgrade was not counted. 0.7.0 noted none of its own either.

**Fix.** An upgraded log counts as having been away.

**Test.** `tests/gate/upgrade/test_orders_and_fences_after_an_upgrade.py`.

**Cost.** A webhook that answers 409 for reasons of its own stops the cluster from the upgrade on, where it would have from the first full restart. That has [its own entry](bug-632-a-webhooks-own-409.md).
