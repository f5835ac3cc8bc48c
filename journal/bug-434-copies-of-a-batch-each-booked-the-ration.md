# Bug 434: `galewatch send` of many notices crawled, or gave up half way

**Found by** a model-run tester of rollbacks. It is a regression from the fix of [188](bug-188-floods-of-facts.md).

**How it showed.** Of 160,000 notices to an idle cluster, one run gave up after 215 s with 92,137 stored, and another took
251 s. 0.6.0 takes 12 s.

**Cause.** A request waits up to 10 s for its turn, and the client hedges after 0.3 s. So a batch reached every gateway, and
each booked it and paid for its overrun, though the gates fold it once. Besides, each bit of an overrun was partly counted twice.

**The fix.** A booking has a key, made of the producer, the number and the digest. For 20 s the leader gives all copies the
first one's turn, and charges nothing more. The bits of an overrun have keys too, and count once.

**Tests.** `test_the_copies_of_a_batch_at_five_gateways_share_one_turn` and the two after it, in
`tests/gateway/intake/test_statements.py`.

**The pace.** The ration was also below the 3,000 a second after a burst of 50,000 that 0.6.0 documents, and a large request counted
twice. Now notices have three tenths of a gate's time, and the credit and the wait together hold 50,000. These keep decisions going:

- A request must fit in the credit whole, so two large ones never go in together.
- What slow gates really took puts off the requests that are waiting. Before, it reached only those that had yet to book.
- A run of small requests with new versions pays for slow gates too.
- A service whose verdict is put off keeps its one turn, and a review of many verdicts takes several turns. Before, each further notice
  drew again, and the flood's verdicts took a third of a gate.

`test_3000_of_the_dearest_statements_a_second_are_taken_after_a_burst_of_50_000` and the tests of overruns hold these, with
`test_services_that_are_deployed_again_and_again_do_not_multiply_the_verdicts_of_a_second` in `tests/gate/test_storms.py`.

**Cost.** One more field in a booking, and one more round trip for a request that has waited. In a flood of notices, at a load of 44, the
slowest unrelated drain took 5.9 s, and five bodies of 20,000 were taken in 40 s, where it was one. The rate is the whole cluster's:
five machines cannot take 3,000 new versions a second each, since that is more than a gate's whole time. Gates that take over 150 µs for
a notice get fewer.

**A failed attempt.** The larger share and credit alone let three bodies in within 7 s. At a load of 68, four of ten drains were late, the
slowest after 29 s.

**An earlier one.** A notice priced at 72 µs, and an overrun spread over twice its time and not five times. In a flood of
160,000 notices at a load of 190, two of ten unrelated drains were late, the slower after 21 s. That was one run.
The flood of facts was late too (22 s, load 175), though only one body was taken, so that was the body's own fold. Without the
attempt, the slowest drains took 8.1 s (notices, load 147) and 6.9 s (facts, load 159), in one run each.

**What is left.** The rate is the whole cluster's. `tests/known_bugs/test_slow_machines.py` has a test of that, which is expected to fail.
