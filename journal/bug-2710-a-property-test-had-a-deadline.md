# Bug 2710: property tests failed on a busy host

**Found by** running the quick tests again under load, after CI had failed about when they end. That run's output was lost, so this is a likely cause of it and not a proven one.

**How it showed.** `test_any_body_is_decoded_or_refused_but_never_crashes_a_decoder` failed in 5 runs of 16, at a load average of 90 on 32 cores. Each time one example had taken 0.26 to 1.2 s, and the same body then took 4 to 146 ms. The bodies were of 1 to 9 bytes, with nothing in common.

**Cause.** Hypothesis fails any example that takes over 0.2 s, unless told otherwise. Most of its tests here had turned that off, and four had not. None is about time. All of them also drew a new seed for each run.

**Fix.** `tests/conftest.py` has one profile for all: no deadline, and a seed that follows from the test. What they assert is unchanged.

**Cost.** CI no longer tries new examples in each run, and a model-run reviewer found that `--hypothesis-seed` has no effect under this profile. Before the change, about 60 seeds showed no other failure.
