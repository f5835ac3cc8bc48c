# Bug 5095: the console's smaller answers mislead

**Found by** a model-run tester of 0.10.0, in a browser.

| How it shows | Cause |
|---|---|
| An order that comes too late for a failed action is told only "Its state is failed", and not whether it ran | `_obey_on_action` gives the note only of a cancelled action |
| A budget says that a rack "has 20 under drain_host" while all only await approval | Its reason counts every place that is taken |
| An incident's counts add up to more than its hosts | A drain that was left half done counts as in force and as halted |

**Open.** No fix was tried. `tests/known_bugs/test_misleading_answers.py` has those three, with controls.

The tester's other finds were not tried again, and have no test. Refused drains show only as "blocked by hold_down", and vetoes as "blocked by operator" with no name. The headline counts a rack that has recovered.
The page of `(site)` offers a hold that is refused. With three machines dead, the banner advises another machine, and all five show as unheard.

Incidents that are left wrong have their own numbers and tests: 538, 3185 to 3188, and 3704 to 3706.
