# Bug 2436: a step of a sender's clock lowered its rates, and undrained a faulty host

**Found by** a model-run tester, on real processes, from a limit that [bug 826](bug-826-a-counter-dated-ahead.md) admitted.

**How it showed.** A clock that was 9 s slow was put right under `rate_s: 10`. A steady 10 a second read as 5, so the host was undrained, and then drained again.

**Cause.** A rate goes by the sender's dates, and allowed only for a leap of over `rate_s` ahead of log time.

**Fix.** A rate starts again if a gap is longer than both the last gap and the time between the two arrivals, by a tenth of `rate_s`, and the counter has not risen to match.
Timing that gap by its arrivals was rejected: a backlog that lacks a sample just as its rate falls looks the same, and would be given a rate that it never had.
The checker now allows no value across such a gap.

**Test.** `test_a_senders_clock_that_steps_forwards_lowers_no_rate` in `tests/runbooks/test_meters.py`. Bug 826's test had taken the false 7.5 for a true 10, and now wants the true rate or none. The tester's scene keeps the host drained.

**Cost.** Such a counter has no value for one `rate_s`. A smaller step can still lower a rate by a tenth, and one within an uneven or very long gap by more. A few comparisons for each sample, not timed.
