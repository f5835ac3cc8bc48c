# Bug 2540: an undo lifts another drain whose own undo is not called for

**Found by** a model-run tester, on real processes.

**How it shows.** A host is drained for heat and for ECC errors. The undo for ECC errors also asks that a memory test has passed. Both symptoms go, and the undo for heat returns the host untested. Nobody is paged. The same happens if the other undo has an `unless`, needs approval, or is another item's of the same kind.

**Cause.** `Effects` in `gate/arbiter/effects.py` took another action for over once its symptom had gone. What its own undo asks was read only as a second way out.

**Fix.** Another action in force that has an undo stands until that undo's premises hold and no fact keeps it. A wait for premises pages `other_cause` after 60 s, since two undos may ask for things that never hold together. A `live` undo also waits for one that needs approval. Two that both need it do not wait for each other, or neither would ever be asked for. The checker has the same rules.

**Left alone.** A `window`, `brake` or `rate` binds only the kinds that it names, so a policy must name both undos.

**Tests.** `tests/gate/actions/test_undos_of_one_drain.py`, and `tests/check/test_shared_drains.py`, in which the checker catches a gate without the rule. On real processes, the cases of a premise and of an approval failed before the fix and pass with it.

**Cost.** Such a host stays drained until the stricter undo is called for. It was returned 1.6 s after the last premise's samples began. With no obstacle, that took 2.3 s before and after the fix (one run each, on a crowded machine).
