# Bug 390: the heirs of failing pods kept their predecessors' version

**Found by** the model that traced the checker's disagreements, on rehearsed seed 9101.

**How it showed.** v1 was rolled back to v0. v0's new pods, with no listed version, took the places of v1's and failed for 40 s. When v2
failed too, it was rolled back to v0. Likewise, a bad deploy was only paged if its notice came after its pods had replaced failing ones.

**Cause.** A pod with no listed version keeps the one under which it began to fire. An heir fires from the start, with its predecessor's date.

**The fix.** A pod's version is dated no earlier than the pod itself: in the census, in the verdict once it has a bad run of its own, and
where a deploy's reset spares old pods. A row from 0.6.0 is dated no later than its firing.

**Tests.** The two `test_the_heirs_of_failing_instances_*` in `tests/gate/deploys/test_version_cohorts.py`.

**Cost.** Two more numbers in a stored trace. Not timed.
