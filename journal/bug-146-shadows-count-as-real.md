# Bug 146: a shadow counted as real for other kinds

**Found by** the model-run tester of the rules. A real rollback was lost or went to the wrong version, and a drain waited out a shadow's hold-down.

**Cause.** A target had one standing, which mixed shadows with real actions.

**Fix.** It has two, and a kind gets the one with shadows only if it would itself be pretended. That covers rollbacks, hold-downs, excuses, and
the position before which votes are void. Shadows no longer push real rollbacks out of the eight that are kept, and go with their kind.

**Verdicts.** The evidence knows no modes, and judges a version by every rollback kind's conditions. A real kind now leaves out those that only
shadows rest on, and each update tells the replicas which. A first attempt missed the check of a committed action, which then cancelled what
the slot committed, without end. Both must read the same standing.

**Tests.** `tests/gate/orders/test_shadows.py`, whose seeded test runs each story with and without shadows. The three cases pass.

**Cost.** Updates carry a second standing for targets that have shadows. Not timed.
