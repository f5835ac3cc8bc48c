# 2201. One slow clock misdates undated OTLP records, and the agent acts wrongly

Found by a model-run tester, on real processes.

One machine's clock is 60 s slow, and it takes an OTLP log record that has no time. A `burn_in` of 1 then loses to a 0 from 5 s before, and the host is drained under its test.
A notice of a bad v3 is put before that of the good v2, and the agent rolls back from v2 to the failing v3. Both get 200, and nothing pages.

**Cause.** `gateway/api/telemetry.py:90` passes the gateway's own `time.time()`, which `ingest/otlp.py:269` stores as the `ts`. The row is marked `UNDATED`, but the fold does not give it the entry's log time.

**Runs.** The fact was lost in 2 runs of 2, and the rollback was reversed in 2 of 2 (one on 0.8.0). Both controls, with the clock right, passed.

**Fix.** The record is dated by the time that the members agree on. [The design](agreed-time.md) has the options, limits and cost.

**Test.** `tests/gateway/test_one_wrong_clock.py`, which grew from the expected failure.
