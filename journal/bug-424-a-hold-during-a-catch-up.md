# Bug 424: a hold that came while an executor waited for its gate was missed

**Found by** a model-run tester, by reading. It was reproduced in process, and not on real programs.

**How it showed.** A call was permitted by a view as old as the wait, which has no limit.

**Cause.** After the wait the executor asked the log only for its newest stop.

**Fix.** The log's head also has the index of the newest hold, cancel or resolve, for each of 32 hashes of a target's or an action's name
(`log/ledger/restraints.py`). The executor checks again if its own is newer than its view.

**Attempts that lost.**
- Checking again after any wait of over 2 s. It missed a hold in a shorter wait, and a machine whose gate stayed 2 s behind made no calls.
- One index for all such orders, which was not built. A script that holds 1,000 hosts in turn would have starved every other action meanwhile.

**Tests.** `test_an_order_that_comes_while_it_waits_for_the_gate_is_seen`, `test_a_stream_of_holds_on_other_targets_starves_no_effect_even_behind_a_gate_that_lags`
and `test_the_head_names_the_newest_hold_on_a_target_through_snapshots_and_restarts`.

**Cost.** Up to 160 bytes in each head and in the log's snapshot, which 0.6.0 ignores. One order in 16 about another target costs a second check.
