# Bug 882: an item is undone, or judged, on others' series

With bugs 830, 881, 883 and 884. **Found by** the checker (830) and a model-run review of [bug 828](bug-828-clear-items.md)'s fix.

**Cause.** An item with no level of its own took that of all healthy series. So an instance that had left was undone (882), an unlisted pod was read off its whole service (884), and a replaced
instance's unit was `helped` (881). An undo on another signal took any healthy series for the host's (883). A successor was told by its first sample, and not by its joining (830).

**Fix.** The shared level is gone. The action's watch remembers each item that has fired, with its families and pods, and which instances have joined since. The undo reads the same memory.
`evidence/ownership.py` says whose each variant is, and an item with none is unknown. An action in force whose item has no series pages.

| how to tell a healthy series' unit | verdict |
|---|---|
| By the hashes of labels that have fired | Kept for the first premise's signal, where an item has always fired. On another it cannot tell `name=web, state=active` from another unit, or from the whole host |
| Keep the labels of every series that such a kind reads | The simplest, but the usual policy would keep a Python object for each healthy unit of the fleet. Not built |
| Keep them only on the kind's other signals | **Chosen.** It uses the path that counters have |

Of the same kind, and fixed with them: a pattern that only an undo read was not split by unit, a second `firing` premise was cleared by another unit, and a successor's other units decided an outcome.

**A wrong guess.** The first version let a firing series without the label hold back an item's undo on the same condition. The checker found that (`100 items ladders instances`).

**Cost.** A need keeps its watch for as long as an item that has fired is there. One that has left is remembered for 30 days, 256 to a need, and is looked for at gaps that grow to 300 s.
Policies without items pay nothing. The CPU and the memory were not measured.

**Test.** `tests/runbooks/test_own_series.py`.
