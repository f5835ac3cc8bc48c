# Bug 828: one unit's healthy samples speak for another

**Found by** the checker, on random policies.

**Cause.** The fold kept labels only for series that fire or owe a healthy run, so all clear [items](items.md) shared one level. A repeated undo took another
unit's run for the fresh samples that it needs. A unit that recovered and then vanished was judged as `helped`, and a held undo ran for it. The last two were seen with instances too.

| option | verdict |
|---|---|
| The need's watch remembers its items' variants | An undo has no watch on a healthy target, and replicas have none at all |
| The arbiter says which items are in force | Nothing may flow to a shard |
| The fold keeps labels for a while after they clear | The first plan. But a hold can delay an undo for any time |
| The fold keeps those of the last 256 that recovered, with or without a row | **Chosen.** Only it was built |

**Fix.** That is done only for signals that a kind with label parameters reads. An item is read on the variants that have its labels' hash, or its family and kinship, so
a moved exporter is recognised from healthy samples, which bring no labels. With no such variant it is unknown. `OTHERS` supports no undo on the action's own signal.
A listed instance needs no labels: it gets its own level while it is silent and, for an undo, once its state has ever changed.
Labels leave with their instance, so the first version never undid on a host that had been emptied and refilled. The checker found that (`items`, seed 3). An undo that was watched when they left now recalls their families for 30 days.

**Cost.** Each item that has ever fired is read whenever its need is. A vanished one keeps its need watched, since a healthy return changes no state. The looks slow from one a second to one in 300 s.
The CPU was not measured.

**Limits.** An item with no series of its own was still read on the rest. That was [bugs 881 to 884](bug-882-others-series.md), whose fix replaced much of this one.

**Test.** `tests/runbooks/test_clear_items.py`.
