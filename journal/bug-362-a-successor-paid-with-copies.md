# Bug 362: a successor paid a debt with copies of one reading

**Found by** a model-run tester of runs and recoveries. After a replica label changed, one healthy scrape that a recording rule repeated undrained a host.

**Cause.** The successor started clear, and a clear machine dates any three healthy samples, whole run or not.

**Fix.** A successor starts unknown, so it clears by the usual rule. A twin that was clear all along must have a run that `is_whole`. A clear machine measures no gaps,
so for that twin only the declared interval, a rule's 15 s and the learnt copies apply.

**Test.** `test_a_successor_does_not_pay_with_copies_of_one_reading`. The tester's script passes.

**Cost.** None in formats. Not timed.

## A twin between the thresholds

Copies were not learnt from values between the thresholds, so such a twin still paid with five copies of one reading. They are now learnt from any value
(`test_a_twin_that_was_clear_all_along_does_not_pay_with_copies_of_one_reading`). A twin whose value never changes shows nothing to learn, which is bug 230.
