# Bug 1140: actions that the gate withholds, with bugs 1141, 1142 and a case of 157

All are **open**, and in all the gate does not act. The last three are the disagreements that [a model-run tester](testing-the-speed-work.md) left untraced.

| bug | cause | who is wrong | why it stays |
|---|---|---|---|
| 1140 | A version is judged by samples from before the next notice. Later ones do not count, even from an instance that is still listed with it | The gate | Behind a lagging inventory they may be the next version's. [The fix that was built](bug-1070-a-spike-leaves-a-version-unknown.md) could not rule that out for an id that returns on another host |
| 157, rehearsal 208 at 274889a8 | A version lasted 0.36 s, between two of a host's bad samples. A trace keeps only the ends of that stretch, so the version may have had a bad sample, and is unknown | The gate | To know better, it must keep the date of every sample |
| 1141, rehearsal 209 at 274889a8 | A patch removed a host's only failing instance, and the checker ended the veto there. The gate waited 4.5 s for a healthy run, as the manual says. A retraction took that run, and so restored the veto | The checker | It is only a false alarm |
| 1142 | Four noes were a majority of those heard, and dismissed the need. `_carried` also counts the ayes of calls that ended later, and so finds no excuse | The checker | The same. The tester's run was not kept, so the story was rebuilt from its description |

**Tests.** `tests/known_bugs/test_withheld_actions.py` has an expected failure for each.
