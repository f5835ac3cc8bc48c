# Bugs 2445 and 2096: a drill stopped its original, and resolved its incidents

0.10.0 fixed this by [another rule](drills-and-incidents.md). What follows is the state in 0.9.0.

**Found by** model-run testers. A drill that nobody had resumed resolved the original's incident at PagerDuty. And since [bug 2131's fix](bug-2131-old-members-act-after-a-recovery.md), one that was resumed with a live kind on the same actuator stopped the original.

**Cause.** A recovered cluster never asked whether it was a drill. It cancels pending actions, which resolves their pages, and it took every earlier generation for members left behind.

**Fix.** It reads from its former members. If at least four are up, and their log has no gap at the second in which `recover` ran, nothing was lost and they are the original. The drill then uses none of their actuators, even to settle or tend. If it would act through one, it stops itself and pages. So it does if their log cannot tell, as after retention. Otherwise it stops them, as before. Either way only one acts.
Gates list no resolve of a page from before the generation until a person resumes, nor while an original answers. That covers an edit of the drill's receiver, which resolves what is open at the old one.

| rejected | why |
|---|---|
| The recovered cluster always yields | Old members that return would act alone, without its holds, and repeat its actions |
| Count the members only | All five return after a site's outage |
| Look at their log only | Three that were cut off run on during a real recovery |
| Let `recover` probe them | DIR may be where their names do not resolve |
| `recover --drill` | A careless drill is the one that omits it |

**A wrong guess.** That a member's status would do for counting. It counts the dead for three seconds, so a quick recovery took three members for the original, and stopped itself. They are now counted afresh.

**What is left.** A drill whose original has two members down gets the same answers as a recovery from those two members' disks, which must stop the other three. So if it is resumed on a shared actuator, and has not seen four since its executor started, it stops the original. `tests/known_bugs/test_drill_in_an_outage.py` has the expected failure. A resumed drill that cannot reach its original takes it for dead.

**Tests.** `tests/executor/test_drills.py` and `tests/system/test_former_members.py`. The latter's first test staged a recovery beside five healthy members, which is a drill. It now kills two first, and asserts the same.

**Cost.** After a recovery onto new addresses, every machine dials up to five old ones twice a second, for good. An executor there waits up to 2 s at its start for that. After any new generation, earlier incidents stay open until the resume.
