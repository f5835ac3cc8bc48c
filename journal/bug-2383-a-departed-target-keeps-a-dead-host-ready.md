# Bug 2383: a departed target keeps a dead host ready

This fix left part of the bug, and [a later rule](two-stories-of-a-missing-target.md) replaced it. It came with [the fix of 2210](absent-targets.md), and was in no release. Found by a model-run tester.

A host whose targets failed in different polls stayed ready for up to ten minutes if another of its targets had lately left. So dead hosts widened a budget: three drains where one was allowed.

**Cause.** Readiness was settled with the departed target's last health, and the last target's failure was no news if another had failed before.

**Fix.** An absent target keeps its host ready only if it was still up a scrape interval and 30 s after any listed one last was. That also covers a dead host whose last target is deregistered before its scrape fails.

Never counting an absent target is simpler, and was only reasoned about. A late job would then make a host with a broken exporter unready, and an unconfirmed service keeps no unready host from a drain.

**Runs.** With Prometheus 3.5 and 10 of 20 hosts dead, 20 were listed as ready and three were drained. Now 10 are, and one is drained, as in the control.

**Test.** A seeded test of failures and departures failed all 30 seeds before.

**Cost.** One more number for each target, [timed with 2382](absent-targets.md#targets-that-left-for-good).
