# Bug 350: a leader on a narrow link kept leading if senders had few batches in flight

**Found by** the model-run tester of the log. It is what the fix of bug 187 left.

**How it showed.** With twenty senders and the leader's link at 6 Mbit/s, a third of 60,000 events a second was stored.

**Cause.** Only commits that were over 1 s late counted. Senders that wait for their answers keep the delay under that.

**Fix.** (Bug 417 has since changed this rule.) The leader looks for a standing queue: 4 s in which even the quickest commit was late. Late is four times the
term's quickest, which allows for distance, and from 0.2 to 1 s. A lower threshold also catches a cluster whose links are all
full, so each heir that does no better stays three times as long as the last, up to 10 minutes.

**Tests.** `tests/log/test_overload.py`. On real processes in a network namespace, one run each side by side, at a load of
30 to 70: 0.6.0 stored 19,500 events a second for as long as the link was narrow. This code moved the lead within 8 s,
and stored 60,000 again. Neither changed its leader in the 15 s before the fault.

**Cost.** A host so busy that every commit takes 0.2 s for 4 s can now change its leader, which fails the writes in flight.
