# Bug 438: a service's last live host is drained if it is only probed (open)

**Found by** a model-run tester of the fixes, twice on real processes. The fix of bug 404 caused it.

**How it showed.** A service was scraped on one host and only probed on another. The first died, and the second was drained.

**Cause.** Probes do not count once a service has any target of its own, even a dead one, and the last instance that was ready stays so.

**Why it is open.** No fix was tried. A probe's target is up even if what it probes is dead, so neither instance is known to serve, and both hosts should be kept.
404's fix stays, since probing and scraping the same instances is far commoner.

**Test.** `tests/known_bugs/test_prometheus_targets.py`, expected to fail.
