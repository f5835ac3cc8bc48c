# Bug 423: `returned KIND` resolved by itself after an hour

**Found by** a model-run tester, by reading. It was reproduced in process, and not on real programs.

**How it showed.** The page went, though the host might still be drained. The manual says that it stands until `resolve`.

**Cause.** A departure was forgotten an hour after its target came back.

**Fix.** It is kept until a person resolves it.

**Test.** `test_a_host_that_left_under_a_drain_pages_when_it_returns` now waits a day.

**Cost.** The page stands longer. Not timed.
