# Bug 651: `policy test` paged a reporting host as silent

**Found by** a model-run tester, with a real Prometheus and `unknown_after_s: 12`.

**Cause.** The replay runs on for 15 s after the last entry, so that open slots close. With a shorter silence limit, every series fell silent meanwhile.

**Fix.** It runs on for half the silence limit at most.

**Test.** `tests/replay/test_rereading.py::test_the_end_of_the_window_is_not_taken_for_a_silence`.

**Cost.** Under a limit of less than 30 s, a slow slot that opens in the window's last seconds may not be shown.
