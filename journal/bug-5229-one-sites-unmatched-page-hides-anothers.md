# Bug 5229: one site's `unmatched` page hides another's

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** East's unmatched samples paged, and were mended. West's failing, unlisted host then got no page in eight times `unknown_after_s`. Without east's mistake it paged.

**Cause,** by reading. `Backend.review_unmatched` leaves the site out of the key, and the gate pages once an hour for a key. By reading, `fast_clock` does too.

**State.** Open. `test_5229_*` in `tests/known_bugs/test_connectors.py` is expected to fail.
