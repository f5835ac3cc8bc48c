# Bug 2083: most processes that hung were neither restarted nor paged for

**Found by** model-run testers, with SIGSTOP on a machine's only worker and on a second gateway, and by a review.

**Cause.** Each watcher knew one kind of process. The first gateway watched only those that had reported to it, and a part beat from a thread of its own.

**Fix.** [One watch](watching-for-hangs.md) replaces them all, and a hang is a trouble for a minute. The executor also pages for a first worker or a supervisor that does not answer. A child now dies with its parent even if it hangs.

**Tests.** `tests/watchdog/`, `tests/executor/test_health.py`, and `tests/chaos/test_hangs.py`, which hangs ten kinds of process under load with the limit cut to 16 s. Discovery is not among them.
Both testers' cases pass with the real limits, and so do their controls.

**Cost.** A process that is stopped for 45 s, as by a debugger, is killed.
