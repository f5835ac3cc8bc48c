# Bug 464: notices of unknown services pushed out the fact of a host that was about to join

**Found by** a model-run review of [the admitted failures](admitted-failures.md), in process. It was not run on real programs.

**How it showed.** A host's `burn_in` came before it joined the inventory. Then came notices of 20,000 services that the inventory does not list. The host joined with no fact, so it could be drained under test.

**Cause.** All signals shared one waiting room.

**Fix.** Each signal has its own.

**Test.** `test_notices_of_unknown_services_push_out_no_fact_of_a_host_that_is_about_to_join`.

**Cost.** The bound on memory is multiplied by the number of signals that are facts or deploys.

## The same fact about other hosts

`burn_in` of 20,000 other unlisted hosts still pushed it out, with no page. So did 32 statements of the host's own other series.

**Fix.** Subjects whose facts hold an action back have a room of their own, and a subject's statements that hold go last. If a look-alike must still go, its family is remembered. Every subject that joins
within 15 minutes of it starts in doubt for that family: it is held back, and `outlived` pages if it has a symptom.

**Tests.** `tests/evidence/facts/test_early_facts.py`, one of them seeded.

**Cost.** Twice the bound on memory, and two fields in the checkpoint. An early fact takes 11 µs of CPU among 1,000 subjects, where it took 7 or 8, and 20 to 25 among 60,000, where it took 13 to 15, at a load of 24 to 30.
While over 20,000 unlisted hosts are under test, a host that joins must state the fact before it is drained.

## Over 32 tests on one host

The oldest was dropped in silence. Now a subject keeps as many that hold as a listed one does, 64, and past that joins in doubt
(`test_a_host_that_joins_with_many_tests_running_is_held_as_a_listed_one_would_be`).

## Notices that were pushed out

A notice that 20,000 other services pushed out left no trace, so the next rollback skipped its version. Four repeats of a later version did the same, and so did
a new name for the signal of deploys.

**Fix.** A service that joins within 15 minutes of a dropped notice starts with a [hole](holes-in-a-history.md). Repeats keep only their first and last, and what waits
is carried through a rename.

**Tests.** In `tests/gate/deploys/test_holes.py`, under "Before the service joins".

**Cost.** While over 20,000 unlisted services send notices, each service that joins has its first bad deploy paged, and not rolled back.
