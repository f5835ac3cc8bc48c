# Bug 5401: a host that is listed again may be taken for dead

**Found by** reading the fix of bug 5227, and staged in one process.

**How it shows.** A host's target is missing from Prometheus for longer than `silent_for_s`, and its action is held back. The target returns. Unless its scrapes have cleared the condition by then, the healthy host is acted on at once.

**Cause.** The condition fired during the absence, and the block ends with the listing. The silence should count only from then. Keeping the host unlisted until its first scrape would narrow the race and not end it, since the sample and the list take different ways.

**State.** Open. `test_5401_*` in `tests/known_bugs/test_sites.py` is expected to fail.
