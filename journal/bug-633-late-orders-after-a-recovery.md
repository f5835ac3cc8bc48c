# Bug 633: some orders from a lost history still passed

**Found by** a model-run tester, on real processes. A `resume` with a lost history's `prefix` lifted a recovery's stop if a person had stopped again meanwhile, or if 0.7.0 had done the
recovery. A new token was granted under another generation's header.

**Cause.** The gate knew a recovery's stop by its position, which a second stop moves and 0.7.0 did not keep. Tokens are answered by the log, past the check of the header.
The client named no generation for tokens or machines.

**Fix.** The rule holds until somebody resumes. The upgrade takes a standing stop of the agent's for its generation's start. A grant checks the header, and the client sends it.

**Test.** `tests/gate/orders/test_late_lifts.py`, `tests/gate/upgrade/test_orders_and_fences_after_an_upgrade.py` and `tests/operations/test_late_orders.py`.

**Cost.** The client reads the head before a grant and before a change of the machines.
