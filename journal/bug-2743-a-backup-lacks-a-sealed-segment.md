# Bug 2743: `backup` accepts a stopped member that has lost a sealed segment (open)

**Found by** a model-run tester of the fix of 2552, on real processes.

**How it shows.** `backup` exits with 0. `recover` then says which positions are lost, or refuses. A running member fetches such a file again within seconds.

**Cause.** It checks the files that are there and the log's end, but not that they leave no gap.

**Attempt.** None was made, and it has no test.
