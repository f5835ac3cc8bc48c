# Bug 138: a delayed resume with no prefix lifts a newer stop

**Found by** the model-run tester of wrong actions, with a proxy that held the request back. **It is fixed only in part.**

**Cause.** A request with no `prefix` does not say which stop its sender saw, so it gets the head at which it arrives.

**Fix.** If a person's stop or hold was ordered on top of a different one, a lift with no `prefix` gets 409, and is told to give one.

**What is left.** If the first stop was lifted meanwhile, as by a retry, the late request is byte for byte a proper resume of the second. So is
a late `mode`. Only requiring `prefix` would end that, and would break every program that lifts a stop with an empty body, as the manual allows.
The CLI and the console always send one.

No narrower rule exists. *Stop, resume, stop, resume* from a program that sends no `prefix` reaches the gateway as the same four requests as *stop, retry, stop, late resume*.
The first must lift the second stop and the other must not. A redirect that supplies the `prefix` would tell a live sender from a dead one, but curl and urllib follow none for a POST.

**Tests.** `test_a_lift_that_names_no_position_cannot_choose_between_two_orders`, and the case passes. `tests/known_bugs/test_orders.py` shows the rest.

**Cost.** A lift with no `prefix` reads the controls first. Not timed.
