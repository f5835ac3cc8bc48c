# Bug 138: a delayed resume with no prefix lifts a newer stop

**Found by** the model-run tester of wrong actions, with a proxy that held the request back.

**Cause.** A request with no `prefix` does not say which stop its sender saw, so it gets the head at which it arrives.
*Stop, resume, stop, resume* from such a program reaches the gateway as the same four requests as *stop, retry, stop, late resume*.

**Fix.** A switch on which an order has ever been lifted, or replaced by a different one, can be lifted only with a `prefix`. The 409 names the order in force, and has the prefix to use.
The gate judges this, so no gateway's copy of the controls can be out of date. The CLI, the console and the Python client always send a prefix.

**Tried before.** 0.7.0 wanted a prefix only within 60 s of a lift, and only between orders that differed, so that old scripts would go on working. That took two tables and three methods,
and still let a late request through. A redirect that supplies the `prefix` would tell a live sender from a dead one, but curl and urllib follow none for a POST.

**Tests.** `tests/gate/orders/test_late_lifts.py`, and `test_a_delayed_resume_never_lifts_a_stop_that_followed_its_retry`.

**Cost.** A script that stops and resumes twice must send a prefix. The gate keeps the names of 4,096 such switches, and past that wants a prefix for all.

## The first stop

A model-run tester of 0.8.0 held a bare `resume` back until a person's first stop, which it lifted. A drain followed.

**Fix.** No gateway can date such a request, so it now lifts no stop, not even a recovery's, no mode, and no hold of another person. The checker has the same rule.

**Tests.** `test_a_restraint_ends_only_by_a_lift_that_was_given_after_it` delivers lifts in a seeded, random order.

**Cost.** A script that uses plain HTTP needs one more request, for the head. The command line, the console and the Python client made it already. Nothing was timed.

**What is left.** A bare `release` still lifts the first hold on a target, if the same token or the agent placed it. Refusing that too takes one line, and would break every script that holds a host and releases it.
