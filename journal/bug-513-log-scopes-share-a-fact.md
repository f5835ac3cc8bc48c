# Bug 513, third form: one logger ended another's look-alike

**Found by** a model-run reader of the source.

**Cause.** A metric's scope told series apart, and a log record's was dropped. Two loggers that each stated `burn_in` shared one fact, which the first to finish ended.

**Fix.** A log record's scope tells facts apart. It does not tell samples apart: a program may report faults and recoveries through different loggers, and its host would never clear.

**Test.** `tests/ingest/test_log_records.py`.

**Cost.** A test that one logger begins and another ends now holds, and pages `outlived`. So does one that began before the upgrade, since the log does not say whose it was.
