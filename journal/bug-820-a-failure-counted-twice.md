# Bug 820: a version's verdict counts a failing instance twice, if the service has just grown

**Found by** the simulator: `changes` seed 0 broke `ONLY_LOOK_ALIKES` at `b212c1f3`. The seed passed on later commits only because its timings had moved.

**Cause.** An instance that leaves while firing passes that state to its successor. `Judge._cohort` also fills the places of new, silent instances
with those that were replaced, and does not ask whether a successor already stands for one. In the seed, four failing places of eight became five.

The version is then *failing* where the manual says *unknown*. Outside its 15 minutes that is a false look-alike. Within them the rollback passes
over it: with two pods failing, three well and two just added, the service goes back two versions.

**Fix.** `Judge._counted_twice` drops a failing instance from the cohort if a failing one that joined as it left is there too.

**Test.** `tests/check/test_heirs_in_verdicts.py`, with a control. **Cost.** None unless the cohort has an instance that had left.
