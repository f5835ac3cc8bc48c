# Bug 518: a log record with no time, sent three times, made a run

**Found by** a model-run reader of the source.

**Cause.** Such a record was dated at its arrival, so each copy was a new reading. The other routes all require a time, or, for alerts, take one notification for a whole run.

**Fix.** An undated sample or fact of a declared signal is left out, and pages. To refuse them all was wrong: the start of a burn-in was lost too, and its host was drained.
So a fact that holds an action back is still dated at its arrival. So is a deploy notice, since refusing it would leave a hole in the service's history.

**Test.** `tests/ingest/test_log_records.py`.

**Cost.** A sender that never dates its records must begin to. The SDKs and the Collector set `observedTimeUnixNano`.
