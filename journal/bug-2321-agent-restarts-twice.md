# Bug 2321: an agent that restarts twice gets its healthy host drained

It came from a fix, and was in no release. Found by a model-run tester.

An agent passes on a total that is not its own, under its own start time. OpenTelemetry's Python SDK does that for an observable counter.
If it restarts within 240 s of its last start, at the default settings, `step_of` in `native/meters.h` takes that for a reset and adds the whole total to the rate.
A count that stayed at 5,000 drained its host, with no page.

A total that stood still under its last start, and has that value under the next, could be called undecidable, as an older one is.

On real processes it failed twice. 0.8.0 passes, and so does a single restart. Test: `tests/known_bugs/test_totals_under_new_starts.py`.
**Fix.** A total that was mostly there at the oldest mark is treated like an old one: under a new start it gives no rate.

**Test.** `tests/runbooks/test_totals_under_new_starts.py`.

**Cost.** A process that counts all its errors at its start, and reports them twice or more in each life, has no rate. A sender that reports only once between two restarts still cannot be told from such a process.
