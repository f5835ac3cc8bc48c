# Bug 465: one new series in 8,191 pays the debt of a silent one with other labels (open)

**Found by** a model-run review, in process. It was not run on real programs.

**How it showed.** A faulty disk fell silent. A new disk of that host read healthy, and the host was clear.

**Cause.** A successor is known by its family, which is a hash of 13 bits.

**Fix.** Not tried. A wider family changes the layout of variants, in frames too.

**Test.** `test_465_a_new_disk_never_pays_for_a_silent_faulty_one` is expected to fail.
