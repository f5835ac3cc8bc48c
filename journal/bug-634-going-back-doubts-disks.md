# Bug 634: going back from an unfinished upgrade put the disks in doubt

**Found by** a model-run tester, on real processes. Two members were started on 0.8.0, and then on 0.7.0 again. With a third, they had no quorum until the other two came.

**Cause.** The fix of [bug 536](bug-536-fs-group.md) wrote two proofs into the witness's one field, which 0.7.0 compares as a whole.

**Fix.** The second proof has a field of its own at the record's end, which earlier releases pass over.

**Test.** `test_the_witness_of_a_branded_folder_still_proves_it_to_0_7_0` in `tests/log/test_brands.py`.

**Cost.** None.
