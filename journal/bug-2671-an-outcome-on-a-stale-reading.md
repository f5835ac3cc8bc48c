# Bug 2671: an action that helped is judged `unknown`

**Found by** a model-run fixer, in a random history of [bug 2439](bug-2439-untraced-histories.md). It was not run on real processes.

**How it shows.** A rebooted host's failing instance leaves and returns. It has a whole healthy run a second before the reboot's `settles_s` ends, and the outcome is `unknown`. With 15 s to spare it is `helped`.

**Promise.** docs/ladders.md: `helped` means that the symptom is clear. No action follows from the wrong word, since a ladder goes on only after `did_not_help`.

**Cause.** An instance that returns starts clear, so its healthy run changes no state. Its shard looks for that run every 1 to 10 s, and the arbiter judges by the last level that it was told.

**No fix was built.** The arbiter would have to ask the shard before it judges, or put off every `unknown` by 10 s, and with it the page of a ladder whose target is really silent.
The checker is right, and was left as it is.

**Test.** `tests/runbooks/test_outcomes_of_returned_instances.py`.

**Since fixed** by the fix of 2441, which looks again each second. The expected failure then passed, and is now an ordinary test.
