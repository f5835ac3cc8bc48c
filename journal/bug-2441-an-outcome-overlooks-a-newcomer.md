# Bug 2441: an outcome overlooks a newcomer's healthy samples

**Found by** the checker, on a random history with `blinks`.

**How it shows.** A host is emptied after its action. An instance joins and reads healthy a few seconds before the action is judged. The outcome is `unknown`, and should be `helped`.

**Cause.** A new series starts clear, so its samples change no state, and the gate looks for their run only every ten seconds.

**Fix.** While an outcome may turn on an instance that has yet to report, the need is read every second (`_awaits_a_newcomer` in `gate/shard/needs.py`).
The successor of a replaced instance had the same gap, of up to a thirtieth of the wait. The fold could have announced each series' first sample, but that costs a call into Python for every series of a fleet.

**Runs.** On real processes, with `settles_s: 40` and an instance that joined after 36.5 s, the outcome was `unknown` before and `helped` after (one run each).

**Tests.** `tests/check/test_outcomes_of_newcomers.py` and `tests/runbooks/test_late_successors.py`.

**Cost.** One reading a second for each such need, for at most the kind's `timeout_s` and `settles_s`. Not timed. A sample in the last second may still be too late.
