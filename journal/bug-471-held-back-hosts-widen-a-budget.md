# 471. Hosts that a held-back list lacks widen the drain budget

Found by a model-run tester, on real processes. **Not yet fixed.**

A file source went from 80 hosts to 20. While that loss was held back and paged, ten of the 20 were drained. After `inventory accept`, three were.

**Cause.** The guard keeps a missing host as it was, ready, although it marks missing instances as not ready.

**Test.** `test_471_*` in `tests/known_bugs/test_connectors.py`, which is expected to fail.
