# Bug 539: discovery answered a 429 by listing all pods again

Found by a model-run tester, who compared it with client-go.

**Cause.** Every failure led to a new list after 1, 2 and 4 s. After 15 s another machine took over, and listed every kind.

**Fix.** A 429, or a 5xx with `Retry-After`, is waited out. The watch is then resumed, or the same page of the list asked for
again. The check of bug 522 makes that safe. The follower keeps its turn for five minutes. A URL source and the actuator
wait as they are told too.

**Test.** `tests/discovery/test_resuming_watches.py`, and `test_polled.py::test_a_busy_server_is_left_alone_for_as_long_as_it_asks`.

**Cost.** If only one machine gets 429s, the others take over after five minutes and not 15 s. The page comes as before.
