# Bug 201: a veto never ended if its host was repaired while away

**Found by** the model-run tester of the rules. The host's next fault got no drain and no page.

**Cause.** A returned series starts clear, so no healthy sample changed anything, and no recovery was seen.

**Fix.** When a vetoed target returns, its partition waits for a whole healthy run, and says when one has come. This is a second thing that
a shard learns from the arbiter. Keeping a watch for every faulty target that leaves would avoid that, but would not survive an upgrade.

**Test.** `test_a_host_that_was_repaired_while_away_ends_it_by_a_healthy_run`. The case passes.

**Cost.** Such a need is read every 10 s until then. A host that only alerts speak of sends no healthy run, so its veto lasts until an alert resolves. Not timed.
