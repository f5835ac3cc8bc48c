# Bug 2403: a second entry that is set aside resolves the page about lost facts

**Found by** a model-run tester, on real processes. The page is new with bug 2205's fix.

**How it shows.** Memory is short. An acknowledged batch with h2's burn-in is passed unread, and its page asks for the facts again. Then a large patch is set aside too.
Only the patch's page now stands, and it says nothing of facts. A person who goes by it resumes, and h2 is drained under test. The pager did get the first page once.

**Cause.** `stop_unasked` in `gate/arbiter/orders.py` replaces the pages of the stop before, which should stand until a person resumes.

**Runs.** It failed twice in two, and passed once without the patch.

**Fix.** Each such stop adds its page to those that stand.

**Test.** The last of `tests/gate/test_unread_entries.py`.

**Cost.** None.
