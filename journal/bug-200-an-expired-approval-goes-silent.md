# Bug 200: an expired approval left a failing host with no page

**Found** in the project's own notes, and shown by a model-run tester.

**Cause.** The expiry casts a veto, and a veto paged nobody, since a person was taken to know of it.

**Fix.** A need that waits for such a veto pages `unapproved KIND` for as long as it waits.

**Test.** `test_one_that_nobody_ordered_pages_while_the_symptom_lasts`. The case passes.

**Cost.** One more kind of page. Not timed.
