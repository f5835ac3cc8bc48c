# Bug 2225: the chart's recovery had room for only 1 GiB of log

**Found by** a model-run tester, on real processes. The manual sent the whole recovered log through each member's witness volume. A log of 1.1 GiB did not fit.

**Cause.** That volume has 1 GiB, and `recovery/install.py` looked for the log only in the machine's folder.

**Fix.** It also looks in the data folder, and from there it moves the log, so no room is needed for a second copy. Since [members now wait](bug-2220-an-early-start-discards-the-recovered-log.md), the log can be copied into running pods.

**Rejected.** A larger witness volume: a StatefulSet's claims cannot be changed by an upgrade, and it would double the storage.

**Tests.** `tests/recovery/test_install.py` and `tests/deploy/test_chart.py`. `kubectl cp` itself needs a kubelet, and was not run.

**Cost.** With a synthetic log of 1,215 MiB, at a load of 63, `recover` took 5.9 s and a member took the log in 0.36 s. With a tiny one they took 0.7 s and 0.01 s.
