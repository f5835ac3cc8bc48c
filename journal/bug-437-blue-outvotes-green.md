# Bug 437: a removed job's instances outvote their failing successors

**Found by** a model-run tester of the fixes, twice on real processes. The fix of bug 410 caused it.

**How it showed.** With a job for each colour, blue's job was removed and all of green failed. There was no rollback and no page in 75 s. 0.6.0 rolls back in 3 s.

**Cause.** An instance is shown to be gone only if its own job lists others. A removed job lists none, so its instances stay for ten minutes, and count against a majority.

**Fix.** Lacking instances give way after 30 s if as many have come in the last ten minutes, serve, and have been in sight ever since. A restart of Prometheus
takes them out of sight, so 410's late job still stays. Wherever that does not settle it, as with a narrower green or a new follower, the deploy pages after a minute:
most of its instances are unready or failing (`evidence/deploys/scrapes.py`).

**Tests.** In `tests/discovery/test_unheard_services.py`, a seeded test draws widths, jobs, pods, overlaps and failovers for four kinds of bad deploy. Each must be
proposed for a rollback or page, and a good one neither.

**Cost.** The rollback is 30 s later than in 0.6.0. A good deploy pages if most of its instances answer no scrape for a minute, or if a wider job is replaced by a narrower one.
