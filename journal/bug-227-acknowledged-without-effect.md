# Bug 227: an acknowledged patch could be set aside, and three limits that remain

**Found by** the project itself, in its manual and its simulator.

**How it showed.** One gate accepted a patch and it was acknowledged. If two others then failed on it, it was set aside and
had no effect.

**Cause.** A patch's acceptance waited for no marks, to save time.

**The fix.** A patch is answered like any order, once marks cover it.

**32-bit numbers.** A new generation now passes over any second whose tag one of its 32 forebears had, or that the generation in DIR
has. `Members` lists the forebears. Tags are worked out as before, so numbers that 0.6.0 gave keep working. A generation's number may be a
few seconds late. `tests/recovery/test_tags.py` fails without it. Counting was rejected: two restores of one backup would
then always share a tag, and that is the case in which numbers were really lost.

| Still open | Why |
|---|---|
| A 32-bit number passes in about one in 100 generations that do not know of its own | Nothing in a backup tells of its other restores, and there are seven spare bits. 64-bit numbers, which the client uses, have 28 |
| A forgotten producer's first batch is stored twice | To tell a repeat from a new producer's batch is to test membership in a set that grows without limit. Bounded memory must err, by storing twice or by refusing new producers. Fingerprints would only move the limit |
| A batch of events that is set aside counts for nothing | The log acknowledges it with no gate, as it must, and the gates cannot fold it. Actions stop, and a person is paged |

For producers nothing was built. A request that said when it was first sent could be refused if the log has since forgotten
anyone that recent. That is a new protocol, it helps no present sender, and it leaves the sender as unsure as before.

Folding a frame again later was tried on a gate in process: a fact of 1 set aside, then 0, then the frame again. The statements ended
in the order 0, 1 where the log has 1, 0, also when the sender's times differed. So a fact that had ended would stand again.
Folding it in its own place would change decisions that were seen. Leaving out only the failing events was not built: a gate's state is
undefined after a failure, so each halving is a restart from a seal, on which two gates must agree in the log.

**Tests.** `test_a_change_is_answered_and_its_numbers_are_told_only_once_it_cannot_be_set_aside`. The three that remain are
in `tests/known_bugs/test_gateway.py`.

**Cost.** A patch needs two gates. Medians of two runs each beside 0.6.0, over HTTP with 10,000 hosts and 40,000 services, at
a load of 14 to 17: one patch takes 26 to 30 ms against 8 to 9. With `benchmarks/changes.py` at 100 a second and a load of 35
to 50, one run each just before and after, the median went from 29 to 97 ms and CPU stayed at 3.1 to 3.2 cores. At 1,000 a
second both took over a second.
