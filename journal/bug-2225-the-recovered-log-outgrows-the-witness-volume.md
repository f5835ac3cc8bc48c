# Bug 2225: the chart's recovery has room for only 1 GiB of log

**Found by** a model-run tester, on real processes. **Open.** The manual has each member's bundle, which holds the whole recovered log, copied to its witness volume. With a log of 1.1 GiB, about ten minutes of the ordinary load, the copy fails for lack of room. A cluster with an archive keeps few enough segments, but one with only a retention does not.

**Cause.** `deploy/chart/templates/machines.yaml` fixes the witness volume at 1 GiB, beside 200 GiB for data, and `recovery/install.py` looks for the log only in the machine's folder. A storage class that lets the claims grow is a way round it.

**Test.** `tests/known_bugs/test_operators_tools.py`, an expected failure.
