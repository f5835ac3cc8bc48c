# Bug 2330: a host that never came back from its reboot is undrained

**Found by** a model-run tester, on real processes, in two runs of two. Open.

**How it shows.** A host is drained for heat, and then power-cycled for its instances' errors, with 1,800 s to settle. It stays down, so its instances fall silent and it cools. It is undrained after `unknown_after_s`, which was 5 s. With the same symptom as a signal of the host, it stays drained.

**Cause.** The fix of 2302, `Effects._is_hidden_by_the_drain`, takes any silence of instances for the drain's doing. It does so even if they are still listed there, reported after the drain, and the reboot is still settling. `docs/policy.md` states the exemption and the checker allows it, but it reopens part of 2044: missing data counts as health.

**Test.** `tests/known_bugs/test_silent_hosts_and_constants.py`.
