# 472. A shadow kind's recording rule delays a real rollback

Found by a model-run tester, on a real cluster.

A kind of rollback in shadow mode rests on latency, which comes from a recording rule. A service is slow, and its next deploy fails on every
instance. The real rollback had not come after 37 s. Without the shadow kind it came in 3 s.

**Cause.** `Deploys.fired_by_a_rule` pooled the conditions of all kinds. So the wait of five minutes for a rule's old readings applied to every
condition, even one that no rule reports.

**Fix.** Each wait carries its condition, and a kind heeds only those of its own. A condition that a new policy brings takes over all waits, since it may read the same rule. A wait from 0.6.0 holds for every condition.

**Tests.** `tests/gate/orders/test_shadow_echoes.py`: entries of `hosts`, and pods with and without versions, all of which failed before. Another test holds the wait through a rename. The tester's script passes, in 4 s.

**Cost.** Stored notices and ledgers have another layout than earlier builds of 0.7.0. The same traces are read as before, and the time was not measured.

## A shadow with a lower share

One of three entries of `hosts` was failing before a deploy. That was enough for a shadow kind with `on_more_than: 0.1`, and the wait that it set off also held the real kind, which needs two.

**Fix.** A wait also records the share of the instances that had the old errors, and holds back only a premise that so many could make true. The share is of the evidence and not of a kind, so it stays right through an edit of the policy.
A wait from 0.8.0 has no share, and holds for every kind, as it did.

**Test.** `test_a_shadow_with_another_share_changes_no_wait_of_the_real_rollback`. Two of its six cases failed before. **Cost.** One more number in each stored wait.
