# Bug 1140: actions that the gate withholds, with bugs 1141 and 1142

All are **open**, and in all the gate does not act. The last two are disagreements that [a model-run tester](tests/testing-the-speed-work.md) left untraced.

| bug | cause | who is wrong | why it stays |
|---|---|---|---|
| 1140 | A version is judged by samples from before the next notice. Later ones, from an instance that is still listed with it, count only after two minutes | The gate | Behind a lagging inventory they may be the next version's. [The fix that was built](bug-1070-a-spike-leaves-a-version-unknown.md) could not rule that out for an id that returns on another host |
| 1141, rehearsal 209 at 274889a8 | A patch removed a host's only failing instance, and the checker ended the veto there. The gate waited 4.5 s for a healthy run, as the manual says. A retraction took that run, and so restored the veto | The checker | It is only a false alarm |
| 1142 | Four noes were a majority of those heard, and dismissed the need. `_carried` also counts the ayes of calls that ended later, and so finds no excuse | The checker | The same. The tester's run was not kept, so the story was rebuilt from its description |

**Tests.** `tests/known_bugs/test_withheld_actions.py` has an expected failure for each.

## 1140 is now late, where it was never

**Fix.** An instance with a listed version, whose few samples by the next notice were all bad, was well if a healthy one follows within a minute and it has not fired.
That sample counts once it is two minutes old, and only if the instance's id has not been listed again on any host. So each stay now stores its id. One that an earlier release stored has none, and stays in doubt.

**Why the two minutes stay.** Until then a late patch can show that the id had passed to the next version, whose sample it was. The two histories have one log, and need different answers.

**Tests.** In `tests/gate/deploys/test_version_cohorts.py`: `test_a_healthy_sample_after_the_next_notice_counts_for_the_version_that_its_instance_still_ran`, and the one after it.

**Cost.** Such a verdict is retaken for up to three minutes. Not timed, and not run on real processes.
