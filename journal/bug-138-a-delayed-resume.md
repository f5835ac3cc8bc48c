# Bug 138: a delayed resume with no prefix lifts a newer stop

**Found by** the model-run tester of wrong actions, with a proxy that held the request back. **It is fixed only in part.**

**Cause.** A request with no `prefix` does not say which stop its sender saw, so it gets the head at which it arrives.

**Fix.** The CLI, the console and the Python client's `call` always send a `prefix`. A lift with none gets 409, and is told to give one, if:

- a person's stop or hold was ordered on top of a different one, by author or reason; or
- their stop, hold or mode followed a different one that was lifted less than 60 s ago.

**What is left.** A bare request that is more than 60 s late, or that comes between two orders with the same author and reason.
*Stop, resume, stop, resume* from a program that sends no `prefix` reaches the gateway as the same four requests as *stop, retry, stop, late resume*.
The first must lift the second stop and the other must not. So every rule refuses some proper requests, and only requiring `prefix` would refuse every late one.
A redirect that supplies the `prefix` would tell a live sender from a dead one, but curl and urllib follow none for a POST.

**The full fix, tried.** The least that refuses every late request is to want a `prefix` for each lift of a switch that was ever lifted before. That is two lines, and the expected failure then passes.
But a script that stops and resumes twice with no `prefix`, as the manual allows, then gets 409 and leaves the agent stopped for good. An earlier tester's case did so at its second round. It was not kept.
A sender that repeats its request under one `Idempotency-Key` is safe without a `prefix` once any copy has been answered.

**Tests.** `test_a_lift_that_names_no_position_cannot_choose_between_two_orders`, `test_a_late_lift_spares_the_order_that_followed_its_retry_and_the_client_lifts_it`
and `tests/gate/test_late_lifts.py`. `tests/known_bugs/test_orders.py` shows the rest.

**Cost.** A program that sends no `prefix`, and lifts two different orders on one switch within a minute, gets 409 for the second until that minute is over.
The chaos run's operator was one, and now answers a 409 with a `prefix`. A lift with no `prefix` reads the controls first, and the Python client reads the head. Not timed.
