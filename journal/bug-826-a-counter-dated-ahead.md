# Bug 826: one counter's sample that is dated ahead hides those after it

**Found** by the checker, on simulated histories. No release had it.

**Cause.** A rate goes by `ts` as it was sent. After one sample 700 s ahead, every other was late, so the condition stayed clear while the counter rose.

**Fix.** When a sender's clock leaps by over `rate_s`, the counter's marks move with it, so that step is timed by its arrivals. After a shorter leap, or if the counter
also falls, the marks that are ahead are dropped instead. Giving the leaping sample no value was tried first, but it broke runs that the manual lets stand.
Dating every sample at its arrival was not chosen, since a late copy from a fast clock would then be a reset.

**Test.** `test_one_sample_dated_ahead_does_not_hide_those_after_it` in `tests/runbooks/test_meters.py`.

**Cost.** Three comparisons for each counter's sample. A leap of less than `rate_s` still lowered a value, by up to half: that was [bug 2436](bug-2436-a-clocks-step-lowers-a-rate.md).
