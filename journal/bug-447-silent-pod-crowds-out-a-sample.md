# 447. A departed pod that never spoke hid the only sample of a version

Found by the simulator, on `system` seed 3003937, when a change to the log gave that seed another story.

**How it showed.** A version's only sample was a bad one. A patch then removed that pod and a silent one, and shrank the service. The next deploy failed, and was rolled back
past that version, as if it had never served. Its verdict should have been unknown.

**Cause.** Departed instances fill only as many places in a verdict as the service has. They were taken in the order of their leaving, so the silent one got the last place.

**Fix.** Those that have been heard from come first.

**Test.** `test_a_departed_pod_that_never_spoke_does_not_hide_the_only_sample_of_a_version`, in `tests/gate/deploys/test_shrunk_services.py`, and the seed.

**Cost.** One sort of a verdict's departed instances. Generated histories 0 to 1,499, with lags of up to 120 s, end alike before and after: 1,497 right and 3 paged.
They took 173 and 179 s of CPU, one run each, at a load average near 40.
