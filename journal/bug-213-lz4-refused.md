# Bug 213: the documented lz4 got 415

**Found by** the model-run tester of clients and telemetry.

**How it showed.** As the title says.

**Cause.** The table of codecs lacked it.

**The fix.** LZ4 frames are read by cramjam, like the others.

**Tests.** The tests of every codec in `tests/gateway/test_bodies.py`. The case passes.

**Cost.** Not measured.
