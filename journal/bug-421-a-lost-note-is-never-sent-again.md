# Bug 421: a `blocked:` note whose append was lost never reached the log

**Found by** a model-run tester, by reading. It was reproduced in process, and not on real programs.

**How it showed.** The action never counted as blocked, so `held up` could not page.

**Cause.** The executor compared a note with the last that it had queued.

**Fix.** It compares it with the log's.

**Test.** `test_a_note_whose_append_was_lost_is_sent_again`.

**Cost.** None: the note rides on a renewal. Not timed.
