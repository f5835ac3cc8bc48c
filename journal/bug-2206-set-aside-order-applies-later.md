# 2206. An order that was set aside gets 400, and a copy under its key then applies

Found by a model-run tester, on real processes. **Open.**

Gates are killed for their memory on a patch of 55,000 hosts. It is set aside, and gets 400. Once there is memory again, the same request under the same `Idempotency-Key` gets 200, and adds the hosts.

**Cause.** `gate/server/queries.py:207` makes up the 400 from the entry's index. `Dealer.set_aside` leaves no receipt (`gate/state/answers.py`).

**Runs.** It failed 2 runs of 2. A patch that was refused for a missing host stayed refused after that host was added.

**Test.** `tests/known_bugs/test_after_setting_aside.py`, which is expected to fail.
