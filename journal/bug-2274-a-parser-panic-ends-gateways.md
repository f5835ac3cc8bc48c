# Bug 2274: an impossible duration in a query ends gateways again and again

**Found by** a model-run tester. `policy apply` takes `max_over_time(errors[1e30])`. Each gateway that tries it then exits: all five did, 19 times in 50 s. The edit could be taken back. In process, `offset NaN` panics too.

**Gravity.** Low: it takes an odd policy. A regression.

**Cause.** `policy/promql.py`, line 83, does not catch the parser's `PanicException`, which is a `BaseException`.

**Runs.** Shown on five machines. Right on 0.8.0, and with a plain syntax error.

**Test.** `tests/known_bugs/test_query_shapes.py`.
