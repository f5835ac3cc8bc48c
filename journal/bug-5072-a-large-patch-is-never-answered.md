# Bug 5072: at twenty times, a large patch is never answered in time

**Found by** a model-run tester of 0.10.0, on 25 machines. 0.9.0 did the same.

**How it showed.** A patch of up to 4,000 changes was sent to each machine in turn for 30 s, and none answered within its sender's second. The inventory got no more changes in that run.

**Cause.** It is not traced. A patch's answer [waits for a gate](the-waits-of-a-patch.md), which is bug 3295, and large fleets pause (3292).

**Open, and not run again.** It has no test, since it needs a fleet of 800,000 services on real machines, and a test of one patch's time would measure only its host.
