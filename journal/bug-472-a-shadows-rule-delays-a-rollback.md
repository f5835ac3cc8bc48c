# 472. A shadow kind's recording rule delays a real rollback

Found by a model-run tester, on a real cluster.

A kind of rollback in shadow mode rests on latency, which comes from a recording rule. A service is slow, and its next deploy fails on every
instance. The real rollback had not come after 37 s. Without the shadow kind it came in 3 s.

**Cause.** `Deploys.fired_by_a_rule` pooled the conditions of all kinds. So the wait of five minutes for a rule's old readings applied to every
condition, even one that no rule reports.

**Fix.** Each wait carries its condition, and a kind heeds only those of its own. A condition that a new policy brings takes over all waits, since it may read the same rule. A wait from 0.6.0 holds for every condition.

**Tests.** `tests/gate/orders/test_shadow_echoes.py`: entries of `hosts`, and pods with and without versions, all of which failed before. Another test holds the wait through a rename. The tester's script passes, in 4 s.

**Cost.** Stored notices and ledgers have another layout than earlier builds of 0.7.0. The same traces are read as before, and the time was not measured.

**Not covered.** Among entries of `hosts`, a shadow with a lower `on_more_than` on the *same* condition still makes the real kind wait.

**Still open.** The shadow with a lower share. `test_472_*` in `tests/known_bugs/test_bounds_and_waits.py` is expected to fail.
