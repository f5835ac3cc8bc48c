# Bug 102: one late reply made a gateway skip a patch

**Found by** the model-run tester of storage.

**How it showed.** One gateway read other names than its peers, and acknowledged a `burn_in` fact that counted for nothing.
The host was drained.

**Cause.** When a head showed no new edit, `Names.keep_up_with` moved the numbers' cursor up to the aliases' cursor. If the
head came late, the aliases were already past a patch that the head knew nothing of.

**The fix.** Each cursor moves only as far as the head itself.

**Tests.** `test_a_copy_skips_no_patch_however_late_the_heads_and_marks_come` mixes late heads and late marks at random. All
three seeds fail without the fix. The case passes.

**Cost.** Not measured. It is the same work.
