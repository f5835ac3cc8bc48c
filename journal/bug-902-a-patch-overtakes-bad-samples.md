# Bug 902: the checker objects to a look-alike, if a patch overtook the old version's bad samples

**Found by** the checker, in a storm at [ten times the size](ten-times-live.md). It is a false alarm: the gate was right.

**Reproduced** without the record, by playing the service's script from seed 5201 through a real gate. Times are seconds into the run.
Both hosts fail on v49 from 15. A patch replaces one at 19.7, the new host sends two bad samples, and v50 comes at 20.3. So v49 was no better.
In that storm, samples waited at the gateways, and this patch took 0.3 s. Of seven delays tried, the gate says "no better" in all. The checker objects in the four where the old host's third bad sample comes after the patch.

**Cause.** The new host has had no whole run, so the host that it replaced is judged in its place, by its late samples too. The checker kept only the dates of such samples, and tried a replaced host only if it had fired before it left.
It is neither 686 nor 897's seed 324, which were the first guesses.

**Fix.** The checker keeps their values, and folds them into the history of an instance that had left before the deploy. Late healthy samples excuse nothing.

**Tests.** The two on `with_samples_that_a_move_overtook`, in `tests/check/test_stories.py`.
