# Bug 623: a new host's first healthy sample does not hold a rollback back

Found by the checker, in `bench hard-storm`: 1 of 209 actions. It is open.

A host joins a service after a deploy's errors began, and reports no errors. By the manual's rule for new hosts, nothing is then rolled back. The gate rolled back 1.6 s later.
In that run the deploy really was bad, and the host had replaced a well one. The rule has since been narrowed, so that such an ordinary move counts as no new host. A host that is added still shows the fault.

**Likely cause.** The gate weighs the new hosts when the host joins, while it is silent and so counts for nothing. A healthy sample changes no state, so nothing makes it look again.

**Test.** An expected failure in `tests/known_bugs/test_disagreements.py`. The checker was not loosened, so such a history fails `ADMISSIBLE`.
