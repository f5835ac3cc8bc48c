# Bug 989: `policy test --last 1d` is refused

**Found by** [a model-run tester](tests/testing-holds-retention-and-verbs.md), on a real cluster.

**Cause.** The option is older than durations with units.

**Fix.** It uses the parser of the other options.

**Test.** `tests/operations/test_configuration.py` gives `15m`.

**Cost.** An exponent, as in `1e9`, was refused until [bug 1040](bug-1040-an-exponent-in-a-duration.md) was fixed.
