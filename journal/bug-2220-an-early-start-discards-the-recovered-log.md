# Bug 2220: members that started before the recovered log was copied discarded it

**Found by** a model-run tester, on real processes. Under the chart, the Secrets and the recovered log reach a member separately. Pods that started first founded an empty log, in which the revoked first token worked. Each then deleted the recovered log unread.

**Cause.** The log could be founded under a recovery's lineage, and only the gateway held back. `install.py` took any folder that named the generation for one that had the log.

**Fix.** `rejoin.py` founds no log under a recovered lineage: members wait, and `waiting_for` says for what. With no log there are no tokens. A folder that holds no entry still takes the recovered log.

**The same mistake elsewhere.**
- A second `recover` took a folder that had only waited for the newest, and ignored the real disks as outdated.
- A member that started in mid-copy took what had come, which might lack the recovery's stop, and deleted the rest. Each file in `pending/` now lists the files and sizes that go with it, and the log must end in the new generation. An empty list in a machine's folder passes for an earlier release's, and gets only the second check.

**Tests.** `tests/system/test_late_recovered_log.py`, the seeded copies in `tests/recovery/test_install.py`, and a recovery under the chart in `tests/deploy/test_chart.py`.

**Cost.** Five empty disks of a cluster that was ever recovered no longer found a log. That log never got a policy. A late copy takes a restart.
