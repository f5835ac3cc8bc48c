# Bug 227: an acknowledged patch could be set aside, and three limits that remain

**Found by** the project itself, in its manual and its simulator.

**How it showed.** One gate accepted a patch and it was acknowledged. If two others then failed on it, it was set aside and
had no effect.

**Cause.** A patch's acceptance waited for no marks, to save time.

**The fix.** A patch is answered like any order, once marks cover it.

| Still open | Why |
|---|---|
| A batch of events that is set aside counts for nothing | The log acknowledges it with no gate, as it must, and the gates cannot fold it. Actions stop, and a person is paged |
| A forgotten producer's first batch is stored twice | With bounded memory it cannot be told from a new producer's, unless the request says when it was first sent |
| A 32-bit number passes in one later generation in 127 | It has seven spare bits, and a backup that is restored twice cannot count its generations. 64-bit numbers, which the client uses, have 28 |

No fix was built for these three.

**Tests.** `test_a_change_is_answered_and_its_numbers_are_told_only_once_it_cannot_be_set_aside`. The three that remain are
in `tests/known_bugs/test_gateway.py`.

**Cost.** A patch needs two gates. Medians of two runs each beside 0.6.0, over HTTP with 10,000 hosts and 40,000 services, at
a load of 14 to 17: one patch takes 26 to 30 ms against 8 to 9. With `benchmarks/changes.py` at 100 a second and a load of 35
to 50, one run each just before and after, the median went from 29 to 97 ms and CPU stayed at 3.1 to 3.2 cores. At 1,000 a
second both took over a second.
