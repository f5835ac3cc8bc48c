# Bug 862: a ladder on `silent_for_s` takes its next step on a host that is reporting again

**Found by** a model-run tester. A silent host was power-cycled, with `settles_s: 60`. It then reported after 30 s and after 60 s.
The action was judged `did_not_help`, and the next step ran 25 s before the third value would have cleared the condition.

**Cause.** The outcome took a condition that still fires for a silence that goes on. But it fires until `samples` values have come.

**Fix.** A silence goes on only while its row's newest sample is the bad one that a survey files. So such a host is judged once it is clear, or has been silent for `silent_for_s` again.

**Test.** `test_a_host_that_reports_again_is_judged_only_once_it_is_clear_or_silent_again` in `tests/runbooks/test_brakes.py`.

**Cost.** A host that sends one value and dies again gets its next step up to `silent_for_s` later.
