# Bug 2012: a runner with an empty folder ran a command twice

**Found by** a model-run tester, from a limit that the manual admitted. The runner died before its 202 arrived, and came back with no record.

**Cause.** It called void any attempt that it did not know, though it could not speak for the time before its folder.

**Fix.** The folder stores when it began. A `void` has `remembers_s`, and the executor believes it only if the attempt's claim is younger, by the log's clock.
Only lengths of time cross between machines, and a slow answer errs towards `unknown`. The runner also answers 503 to a call that was sent before its record began, since the lost record may have voided it.

| option | why not |
|---|---|
| Send the claim's time to the runner | It rests on two machines' clocks agreeing, and strict webhooks refuse new fields |
| Log the record's id with each claim | It needs no clock, but costs a call before each claim |
| Refuse to start with an empty folder | A first start looks the same, and nothing would run until a person came |

**Test.** `tests/runner/test_lost_record.py`, and `test_only_a_record_that_is_older_than_an_attempt_can_void_it` in `tests/executor/test_core.py`.

**Cost.** An attempt that was lost on its way, and claimed before the record was 3 s old, pages as `unknown` and is not tried again. A folder counts from its first opening since the host booted.
A folder that is put back from an old copy cannot tell, so the manual says to start empty.
