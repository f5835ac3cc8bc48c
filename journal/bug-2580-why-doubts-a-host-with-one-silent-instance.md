# Bug 2580: `why` says `unknown` when too few instances are silent to matter

**Found by** a model-run tester.

**How it showed.** A host had four clear instances and a silent one, and the action needed over 40% to fire. `why` gave its state as `unknown`, although no sample of the fifth could have called for it.

**Cause.** `_not_shown` in `gate/view/prospects.py` went by the worst state of any series, and ignored the premise's share.

**Fix.** A portrait names the conditions that would fall short even if every unknown or unheard instance agreed. The state is then `not_needed`. A kind that acts on single items is left as it was, since one item is enough for it.

**Runs.** On real processes, that host read `unknown` before and `not_needed` after (one run each).

**Test.** `test_silent_instances_leave_a_need_unknown_only_if_they_are_enough_to_call_for_it` in `tests/runbooks/test_prospects.py`.

**Cost.** One pass over the target's series for each `why`. Not timed.
