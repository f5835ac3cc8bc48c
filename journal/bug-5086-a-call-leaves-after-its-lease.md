# Bug 5086: with an old uvloop, a call left after its lease had ended

**Found by** a model-run tester of 0.10.0, in one process.

**Cause.** A call is written inside a lease, which a kernel timer enforces. That holds only if `transport.write` hands the bytes to the kernel. Up to 0.22.1, uvloop queues them and sends them when the loop next turns, by which time the lease has been left. A pause there lets a call leave after a stop. `pyproject.toml` allowed 0.21, though the locked version was right.

**A wrong guess.** We expected the existing test to fail with 0.21. It passes, since it pauses inside the write. The new one pauses just after the lease, and demands that the bytes have already arrived. It fails with 0.21.0 and 0.22.1, and passes with 0.23.0 and 0.24.0.

**Fix.** uvloop 0.23 or later is required. Writing to the socket ourselves would work with any version, but would have to do TLS too.

**Tests.** `test_a_call_has_left_when_its_lease_ends_with_any_uvloop_that_is_allowed` runs with the installed version, and with the oldest that the package's metadata allows.

**Cost.** None, but that an old uvloop must be upgraded, which pip does.
