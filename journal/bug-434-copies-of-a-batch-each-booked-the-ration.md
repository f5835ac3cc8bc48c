# Bug 434: `galewatch send` of many notices crawled, or gave up half way

**Found by** a model-run tester of rollbacks. It is a regression from the fix of [188](bug-188-floods-of-facts.md).

**How it showed.** Of 160,000 notices to an idle cluster, one run gave up after 215 s with 92,137 stored, and another took
251 s. 0.6.0 takes 12 s.

**Cause.** A request waits up to 10 s for its turn, and the client hedges after 0.3 s. So a batch reached every gateway, and
each booked it and paid for its overrun, though the gates fold it once. Besides, each bit of an overrun was partly counted twice.

**The fix.** A booking has a key, made of the producer, the number and the digest. For 20 s the leader gives all copies the
first one's turn, and charges nothing more. The bits of an overrun have keys too, and count once.

**Tests.** `test_the_copies_of_a_batch_at_five_gateways_share_one_turn` and the two after it, in
`tests/gateway/test_statements.py`.

**Cost.** One more field in a booking. The ration itself stays, so such a file still takes minutes.

**Still open: the pace.** With the fix, at a load of 170 to 200, the file did not give up, but was not done after 280 s. By the
ration's arithmetic a batch of 15,000 takes 12.5 s, and 35 s where the gates overrun. The 3,000 a second after a burst of 50,000
that 0.6.0 documents is not met: `tests/known_bugs/test_rations.py`.

**A failed attempt.** A notice priced at 72 µs, and an overrun spread over twice its time and not five times. In a flood of
160,000 notices at a load of 190, two of ten unrelated drains were late, the slower after 21 s. That was one run.
The flood of facts was late too (22 s, load 175), though only one body was taken, so that was the body's own fold. Without the
attempt, the slowest drains took 8.1 s (notices, load 147) and 6.9 s (facts, load 159), in one run each.
