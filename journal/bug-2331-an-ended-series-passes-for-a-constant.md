# Bug 2331: with `or vector(0)`, one bad scrape makes a run

**Found by** a model-run tester, on real processes with a real Prometheus, in two runs of two.

**How it shows.** A counter jumps in one scrape, and its series then ends, with a stale marker. Under `label_replace(sum(irate(errs[5m])) or vector(0), "host", "h1", "", "")` its host is acted on, three times in 12 s where no rule limits that. So it is when the constant is for another host. With no constant, nothing is done, as the fix of 2051 promises.

**Cause.** The range still gives a value, but `timestamp()` gives no date. Since the fix of 2270, `Query.measurements` takes any undated element for the constant if its labels' names are among the query's strings. It compares neither its value nor its labels' values, so the last scrape is a new reading in each round.

**Fix.** A query with `vector(...)` is sent with a copy of itself that selects no series. An undated element is the constant only if that copy gives the same labels and value.

**Test.** `test_the_last_scrape_of_an_ended_series_does_not_pass_for_a_constant` in `tests/runbooks/test_query_shapes.py`.

**Cost.** The copy reads no samples. The signal is unknown until the ended series has left the range.
