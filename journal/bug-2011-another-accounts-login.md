# Bug 2011: an attempt was settled with another account's login

**Found by** a model-run tester. Two named actuators were two accounts at one address. One got a new password in mid-action, and its job ran twice.

**Cause.** A former setting borrowed the credentials of any present setting with its address. The other account had no record of the attempt, and called it void.

**Fix.** An attempt keeps the login that it was sent with. Only when the target denies that does it take its kind's present setting, and only if the address and the user are the same (`executor/targets.py`).
Comparing users alone would not do: a token is often sent as a password with no user.

**Test.** `tests/executor/test_logins.py`, on seeded mixes of accounts, successors and denials.

**Cost.** Each executor tries a revoked password once. If a new user replaces one that is revoked at once, unfinished attempts page `former_actuator`.
A setting that moves to another account with the same user, while the old one is revoked, still looks like a change of password.
