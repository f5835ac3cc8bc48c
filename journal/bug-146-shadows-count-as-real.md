# Bug 146: a shadow counted as real for other kinds

**Found by** the model-run tester of the rules. A real rollback was lost or went to the wrong version, and a drain waited out a shadow's hold-down.

**Cause.** A target had one standing, which mixed shadows with real actions.

**Fix.** It has two, and a kind gets the one with shadows only if it would itself be pretended. That covers rollbacks, hold-downs, excuses, and
the position before which votes are void. Shadows no longer push real rollbacks out of the eight that are kept, and go with their kind.

**Not changed.** The evidence knows no modes, so a version on which a shadow kind's condition fired still counts as having failed.

**Tests.** `tests/gate/test_shadows.py`, whose seeded test runs each story with and without shadows. The three cases pass.

**Cost.** Updates carry a second standing for targets that have shadows. Not timed.
