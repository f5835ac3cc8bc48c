# Bug 990: a selector did not mean what was typed

**Found by** [model-run testers](tests/testing-holds-retention-and-verbs.md). `hold --select role=db,rack=r0` said that it held, and a database was drained. `role!='db'` passed `policy check`, and the database was rebooted.

**Cause.** Whatever followed the operator was the value, unless it was in double quotes.

**Fix.** The one parser reads PromQL's three kinds of quotes. Whatever a person writes anew, in a hold, a policy, a receiver or the runner's file, goes through `as_typed`. That refuses two matchers run together,
a list or a glob after `=`, odd quotes, and escapes. A hold's answer counts the targets that it covers. An unknown label is not refused, since targets may be held before they arrive.

**Test.** `tests/test_matchers.py` has a seeded test that a spelling is either refused or selects what was meant. It caught a first version, which took `rack="r2, role="web"` for one quoted value.
Also `tests/policy/test_as_written.py` and `tests/operations/test_orders.py`.

**Cost.** One dealer tries every target, a thousand at a time between its passes. Counting in the arbiter would have stalled all five gates. The answer waits 2 s at most, and then says that it could not tell.
