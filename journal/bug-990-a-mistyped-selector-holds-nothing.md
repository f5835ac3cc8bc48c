# Bug 990: a mistyped selector holds nothing, and nothing says so

**Found by** [a model-run tester](testing-holds-retention-and-verbs.md), on a real cluster. It was in no release.

**Cause.** `hold --select rakc=r1` and `--select role=db,rack=r1` (one matcher, with a comma in its value) both answered that those hosts "are on hold". Only `rack=` was checked, since the arbiter keeps no list of what a selector covers.

**Fix.** Once the hold is in force, the gateway asks a dealer whether anything matches, and notes "no host matches now" if not. The arbiter's case for racks is gone. Two matchers typed as one are refused, unless the value is in double quotes. An unknown label is not refused, since targets may be held before they arrive.

**Test.** `tests/operations/test_orders.py` and `tests/test_matchers.py`.

**Cost.** One dealer tries targets until one matches, a thousand at a time between its passes. Counting in the arbiter would have stalled all five gates. The answer waits 2 s at most, and then says that it could not tell.
