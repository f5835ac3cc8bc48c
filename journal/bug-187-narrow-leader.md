# Bug 187: a leader that was slow and not dead kept leading

**Found by** the model-run tester of overload.

**How it showed.** With the leader's link at 1.5 Mbit/s, 3% of evidence was stored, and all five said ready.

**Cause.** A leader handed over only for its own disk.

**Fix.** (Bugs 350 and 417 have since changed this rule.) It gives way after 3 s of commits that are over 1 s late and under 1 MiB/s, if three followers report quick
disks. It does not drain first, which would take too long. The heir stays for at least 20 s.

**Tests.** `tests/log/test_overload.py`. The case passes, with all eight drains on time.

**Cost.** If every link is that slow, the leader changes every 23 s or so, and the writes then in flight get 503.
Heartbeat replies have one more field.
