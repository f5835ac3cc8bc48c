# Bug 2393: a bad hotfix waits a whole window

**Found by** a model-run tester, on real processes.

**How grave.** Low. 0.8.0 waits as long, but the sentence in the manual is new.

**Promise.** docs/rollbacks.md: a rate's or a pattern's samples count "as soon as the errors since then pass the threshold by themselves".

**Trigger.** A service lists only `hosts`. v2 is firing when v3 replaces it, and v3 fails as badly. v3 is rolled back only after 1.25 times `rate_s`: 27 s with `rate_s: 20`, against 2 s for a gauge. A pattern with `within_s: 300` was not rolled back in the 30 s watched.

**Cause.** By reading, `_echoes_in_place` (`evidence/deploys/deploys.py:123`) still blanks the whole window, and does not ask `metered.errors_since`.

**Runs.** It failed for twelve services in one run, and again alone. It passes if v2 was well.

**Fix.** Since bug 2250, a meter's errors are dated when they came. So they now need only be later than the notice, and than the failing instance that was replaced (`Deploys.lingers_s`).
The same wait held back pods that keep their names. With a window of 60 s, in log time, the rollback comes after 6 s, where a rate took 82 s and a pattern 66 s. A new series still needs one window for its first rate.

**Test.** `tests/runbooks/test_rollbacks.py` tries a bad and a harmless hotfix, under both meters, in seven ways of replacing pods. The tester's case passes.

**Cost.** With only `hosts`, errors that the old version makes after the notice count against the hotfix, as they do for a gauge. Not timed on real processes.
