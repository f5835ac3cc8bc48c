# Bug 1040: `policy test --last 1e9`, which 0.7.0 took, is refused

**Found by** the full test run, in which a test that had been rewritten to avoid the exponent failed.

**Cause.** The fix of bug 989 gave the option the parser of durations, which knew no exponents.

**Fix.** Every duration may have one. The number must still be under 1e15.

**Test.** `tests/formats/test_0_4_0_killed.py` gives `1e9` again, and `tests/operations/test_limited_tokens.py` has other forms.

**Cost.** None.
