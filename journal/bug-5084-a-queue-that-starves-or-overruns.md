# Bug 5084: the actuator's queue stopped acting, or overran its rate

**Found by** a model-run tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| At 0.5 calls a second, eight `unknown` actions kept a new drain pending for over two minutes | A question that had waited a minute went by its old decision's number, ahead of every new action. Five executors each asked eight. | Such overdue questions and the other calls take turns, so neither can starve the other |
| 110 s after 25 s of 429s, only 217 of 400 drains had run | Growth after a cut is slow, in rounds of twice the `Retry-After`, and the backlog kept the queue alive | After a minute with no 429 the rate grows by half each second, as a new queue's does |
| After a change of password, an actuator with a rate of 2 got 374 calls in 20 s | An attempt keeps the setting that it began under, and rates went by the setting's whole text | It counts against the present setting's queue if only the credentials differ |

Ending the queue after the calm minute was the other option for the second. The whole backlog would then go at once, and each call that got 429 would have to be settled.
For the third, keying all queues by address would have joined two accounts at one server, which have a limit each.

**Tests.** `test_5084_*` in `tests/executor/test_actuator_queue.py`.

**Cost.** Overdue questions get half of the rate while new actions wait, where they could have all. An actuator whose real limit is unset meets a 429 about once a minute at least during a long storm.
The tests that require four fifths of an unknown limit still pass. They have a `Retry-After` of at most 1 s, and a long one costs more at each such 429.
