# Bug 863: a ladder ends with its first symptom firing, and nobody is paged

**Found by** a [model-run test](tests/testing-runbooks-as-an-sre.md).

**Cause.** A step that had been followed left the paging to the next step, which pages only for its own symptom.

**Fix.** It leaves that to the next step only until that has helped, or its symptom has gone.

**Test.** `tests/runbooks/test_items.py`. **Cost.** None that matters.
