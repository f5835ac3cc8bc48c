# Bug 826: one counter's sample that is dated ahead hides those after it

**Found** by the checker, on simulated histories. No release had it.

**Cause.** A rate goes by `ts` as it was sent. After one sample 700 s ahead, every other was late, so the condition stayed clear while the counter rose.

**Fix.** A sample that is dated after such a one's arrival, and nearer to its own arrival than to that one's date, drops the marks after it.
A sample whose lead over log time has grown by more than `rate_s` has no value. Dating every sample at its arrival was not chosen, since a late copy from a fast clock would then be a reset.

**Test.** `test_one_sample_dated_ahead_does_not_hide_those_after_it` in `tests/runbooks/test_meters.py`.

**Cost.** Three comparisons for each counter's sample. A leap of less than `rate_s` still lowers a value, by up to half.
