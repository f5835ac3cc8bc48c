# Bug 698: a new policy drops the claims and results of the round that it ends

Found by a model-run recording of clients under load and faults: `GET /v1/actions/ID` answered 404 for an action that a decision named. It came with rounds.

A new policy replaces the arbiter. The round's claims and results are ruled on just before that, and the old arbiter still held the actions' new states, which the gate collects
at the end of the step. So an action that had ended never reached the history or the marks, and a granted claim was not put out. All five gates agreed, so no digest showed it.

**The fix.** `Arbiter.successor` hands on all the output that has yet to be collected. Collecting before the order would have made two steps at one index.

**Test.** `tests/gate/test_rounds.py`. **Cost.** None.
