# Bug 2357: of two items' scales of one kind, only one is undone

Found by a model-run tester. It is a neighbour of [bug 2320](bug-2320-two-scales-are-not-undone.md), and was in no release.

A kind with a parameter from a label adds 2 replicas for each queue. Two queues fire and recover: 3, 5, 7, 5. It stays there, with no page.

The step's label is for the kind, and not the item. The first undo writes `undone`, and `Scale.tend` then reports the other as reverted.

On real processes it failed twice. 0.8.0 ends at 3, and so does one queue after the other. Test: `tests/known_bugs/test_what_actuators_fixes_left.py`.
