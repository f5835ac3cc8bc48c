# Bug 2034: items share one veto

**Found by** a model-run tester, on real processes.

**How it showed.** One unit's veto hid another's expired approval. A retraction restored a mount's veto for no mount, or for all.

**Cause.** All of a kind's items shared one record and its first author. An ended veto forgot its items.

**Fix.** [Each item's veto is a record](a-record-for-each-persons-word.md), and is restored by that item's own series. Only the item whose turn it was could page, so `Turns.passed_over` pages for the others.

**Test.** `tests/gate/orders/test_each_persons_word.py`.

**Cost.** If unevenly spaced samples leave a second recovery in doubt, the veto is restored. Not timed beside 0.8.0.
