# Bug 2541: another kind's undo bypasses a hold or veto on an undo

**Found by** a model-run tester, on real processes.

**How it shows.** A host is drained by two kinds. A person holds one of the undos with `hold --kind`, cancels it, or lets its approval expire. The other undo returns the host all the same.

**Cause.** `Rules._hold` looked only for holds on the action's own kind, though either undo does the work of both.

**Fix.** `hold_on_other_undo` in `gate/arbiter/effects.py` finds a hold or veto on the undo of any other action in force with the same effect. It counts as a hold on this undo, so it also cancels one that is pending and aborts one that runs. `why` names the kind that is held, and by whom. An expired approval pages `unapproved` under the kind that must be taken or released, also while only the other undo is called for. A person's hold or veto pages nobody, as before.

The checker asks one question, `World.forbidden`, at a commit, at an undo's claim, of a need, and of whether an approval ran out. It treats a veto on the other undo as one on this.

**Tests.** `tests/gate/actions/test_undos_of_one_drain.py` and `tests/check/test_shared_drains.py`. On real processes, a hold, a cancellation and an expired approval each failed before the fix, and pass with it.

**Cost.** None that was seen: the undo had reached the target by the time that `galewatch release` returned.
