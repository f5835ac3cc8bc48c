# Bug 413: a lagging copy from a fast clock ended a fact

**Found by** a model-run tester of the clients and connectors. With a clock 30 s fast and a second URL 10 s behind, a host was drained under test.

**Cause.** A statement that is ahead is dated at its arrival, and so is its copy. Only the eight kept statements were known as repeats.

**Fix.** A statement is also a copy if, by its sender's dates, it lies among dropped repeats of its value, or up to two minutes before all that is kept. Ignoring everything that is
older as sent was rejected: one writer's fast clock would then silence another writer.

**Tests.** A seeded one of lagging copies, and one of a clock that is put back, in `tests/evidence/facts/test_facts.py`.

**Cost.** A fast clock that is put back can go unheard for up to two minutes. None in formats.
