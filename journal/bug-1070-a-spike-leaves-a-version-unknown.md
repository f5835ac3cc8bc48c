# Bug 1070: one spike leaves a version unknown, if another instance first reports after the next notice

**Found by** the checker, in a hard storm at ten times (seed 6110). One of 29,441 required actions got no decision.

**What happens.** Each of a service's three old instances sent one sample. One was healthy, and one a spike. The third's came a second after the next version's notice, while it still ran the old one, and was not bad.
With those samples alone, the gate pages `deploy cannot tell`. Without the spike it rolls back.

**Cause,** from the manual's rules and not traced in the code. A version is judged as it stood at the notice, so the third instance counts as silent. The checker evidently counts its sample.

**Fix.** None yet.

**Test.** `tests/known_bugs/test_samples_after_a_notice.py`.
