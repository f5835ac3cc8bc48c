# Bug 2256: three databases of one image pass for a pool

**Found by** a model-run tester. The fixes of [bug 650](bug-650-pools-were-too-wide.md) left it open.

**How it shows.** Three databases, each with one pod and its own data, share an image and a disruption budget. Discovery makes them a pool, so `keep` no longer protects the only host of each.

**Cause.** Members are compared by their container's name, image and command. Those say which program runs, but not whose data it holds.

**Fix.** None yet. Storage daemons that do stand in for one another are alike in the same ways.

**Test.** An expected failure, in `tests/known_bugs/test_databases_as_a_pool.py`.
