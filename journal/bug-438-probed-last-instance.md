# Bug 438: a service's last live host is drained if it is only probed

**Found by** a model-run tester of the fixes, twice on real processes. The fix of bug 404 caused it.

**How it showed.** A service was scraped on one host and only probed on another. The first died, and the second was drained.

**Cause.** Probes do not count once a service has any target of its own, even a dead one, and the last instance that was ready stays so.

**Fix.** One bit, `ready`, had to say both "this may be the last live one" and "this is a peer that allows a drain". Each earlier fix moved a guess from one meaning
to the other. Now a service none of whose instances is seen to serve is `unconfirmed`, and `keep` holds back the agent's drains of all its hosts, with a page.
The rules for instances are together in `discovery/instances.py`.

Making the probed instance ready was rejected: if it is the dead one, and its peer's scrape merely fails, the peer's host is drained.

**Tests.** In `tests/discovery/test_unheard_services.py`: the case, and a seeded test that feeds lists through a follower to a gate. A host may be drained only if another was
last seen to serve, and must be drainable if another is up. That test found one more fault: a guessed readiness became certain when Prometheus forgot a target's health.

**Cost.** While all of a service's scrapes fail, or for the ten minutes after all its targets go, a drain of any of its hosts takes a person. A change of the mark
logs the whole service. The inventory and the checkpoint have one more field.
Reading 130 targets took 6 ms of CPU before and 6 to 9 ms after. 55,000 took 2.7 to 2.8 s before and 2.8 to 3.0 s after, at a load of 45.
