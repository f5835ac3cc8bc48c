# Bug 2507: a counter that came in uneven batches had no rate

A regression from the fix of [bug 2436](bug-2436-a-clocks-step-lowers-a-rate.md), never released.

**Found by** a model-run tester, on real processes.

**How it showed.** A sender noted a counter at each error, and sent its samples every 5 s. Only 3 of 20 faulty hosts were drained in 45 s. With no batching, and on 0.8.0, all were within 20 s.

**Promise.** D2: a needed action commits within 15 s of its evidence.

**Cause.** A batch's samples arrive together. So any gap in it that was longer than the last passed for a step of the sender's clock, unless the counter rose to match. The rate started again at nearly every batch.

**Fix.** A real step also makes a sample's lag, from its date to its arrival, shorter than any lately. The row keeps that least lag. It creeps up by 5% of the time that passes, to follow a clock that falls behind.

**Test.** `test_a_sender_that_batches_uneven_samples_keeps_its_rate`. In the scene all 20 were then drained: 18 within 20 s, one at 25 s and one at 30 s.

**Cost.** A sender's first batches, and one whose lag is the shortest for a while, can still start a rate again. A clock that steps back, and forwards again within twice `rate_s`, is not noticed by this rule. Not timed.
