# 472. A shadow kind's recording rule delays a real rollback

Found by a model-run tester, on a real cluster. **Not yet fixed.**

A kind of rollback in shadow mode rests on latency, which comes from a recording rule. A service is slow, and its next deploy fails on every
instance. The real rollback had not come after 37 s. Without the shadow kind it came in 3 s.

**Cause.** `Deploys.fired_by_a_rule` pools the conditions of all kinds. So the wait of five minutes for a rule's old readings applies to every
condition, even one that no rule reports.

**Test.** `tests/known_bugs/test_shadow_echoes.py`.
