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
