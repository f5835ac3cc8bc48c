# Bug 950: a reopening dates a verdict later than the running gate did

**Open.** The simulator found it, with seed 9504 of `restores`.

**Cause.** Past their ration, verdicts wait for a turn, and a shard hurries one when it looks at a failing need. A reopening folds the evidence and looks at no need.
So there the verdict keeps its turn, or waits for another reason to review it, or for the reopened gate's first look at the need.

**Why it stays.** A verdict that waits is like that of a late notice: until it comes, nothing goes back to that version. Most of a storm's verdicts wait so in a running gate too.
A fix must hurry verdicts by the evidence alone, which would bypass the line that rations a storm's failing deploys, or must note each hurry in the marks.

**Test.** An expected failure in `tests/known_bugs/test_storms.py`. The simulator's message had blamed a NaN for being unequal to itself, and now names the real difference.

**A second cause.** In `signals` seed 7000000 at 39ed4a00, the running gate moves the evidence's time on before an edit of the policy, and a reopening only after it. A review is then planned 0.1 s apart.
That run also showed `backlog.put_off` taking a ledger's time for pruning as a verdict's turn, so a verdict was put off for 300 s in a small fleet. A failing service still has it at once. Neither is fixed.
