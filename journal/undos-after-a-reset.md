# An undo never rests on a deploy's reset

**The problem.** The checker found an action that was undone while every sample was bad (bug 3290). Two notices named one deploy, and the one with the earlier date came last. The first had already reset the service's conditions, and the second recounted no run.

**The cause was wider.** The two notices were needed only to make the checker object. A reset left a series clear and heard, and that was all that an undo asked for. So any deploy undid an action on such a condition, unless a whole bad run came before the hold-down ended. With no sample at all, or two bad ones, the undo was taken. Vetoes had stopped ending this way with [bug 621](bug-621-deploy-ends-a-veto.md), and undos had been left out.

| Option | Result |
|---|---|
| Take the later reset back, and recount the run | Not built. A row keeps four samples, so the answer is often gone, and a single notice would still undo the action. |
| Hold back only a series that a reset took from firing to clear | Not built. It misses a clear series whose bad run the reset cut short, and a new pod whose first samples are bad. |
| Under a condition with `reset_by_deploy`, an instance supports an undo only with a whole healthy run | Chosen. A reset leaves no run, so nothing new is stored. Labelled series go by the same test as for a veto. |

A deploy now also announces the series that it leaves clear, if an undo reads them, since they have lost their run. If no whole run comes in 60 s, `unsettled under KIND` pages.

**Tests.** Eight of the nine cases in `tests/evidence/test_undos_after_a_reset.py` failed before the fix, and the ninth is a control. None has a kind with items, or a condition with `any`.

**Stored logs.** Seven transcripts changed. Three differ only in the page's text, which now names a deploy among the causes. Four are random histories. Each first differs where an undo was taken or blocked while an instance that it needed had no whole healthy run, and its later decisions follow from that.

**Cost.** Such an undo comes up to one run later, also after a new instance joins. A policy with no undo on such a condition, like the default one, does no more work than one lookup for each reset.

**Left.** The later reset still stands after a notice redates its deploy, so the condition fires up to one run late. A labelled series that was reset and then falls silent is forgotten, as any clear one is.

## A reset that cannot be given back

A notice that comes after its own repeat shows that the repeat reset nothing, and the series gives that reset up. But a row keeps four samples, and has folded in whatever came before them.
After five, the reset stayed (bug 3721). With values between the thresholds, a symptom that stood read as clear, and a host was undrained in spite of it.

| Option | Result |
|---|---|
| Keep a second machine in each row, which has not taken the reset | Not built. It makes every full row larger, for an order of notices that is rare. |
| Fire again if the reset is what cleared the row | Not built. It misses a bad run that the reset cut in two, and a run from before the true deploy must not fire. |
| The row is unknown, and owes a healthy run | Chosen. A row is spared if a whole run, or a newer deploy, has given it its state since, because it would be the same without the reset. |

The undo then waits, and `other_cause KIND` pages after 60 s. Four cases of `test_a_symptom_that_a_repeat_seemed_to_clear_holds_an_undo_up` failed before the fix, and no stored log changed.
The price is that such a row supports no new action until its next whole bad run, and that it holds an undo up even if it had never been bad.
