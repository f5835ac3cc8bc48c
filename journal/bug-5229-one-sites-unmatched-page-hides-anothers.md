# Bug 5229: one site's `unmatched` page hides another's

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** East's unmatched samples paged, and were mended. West's failing, unlisted host then got no page in eight times `unknown_after_s`. Without east's mistake it paged.

**Cause.** `Backend.review_unmatched` leaves the site out of the key, and the gate pages once an hour for a key. By reading, `fast_clock` does too.

**Fix.** Both keys have the site. `Unmatched.review` also returned only one example for a signal, so a mistake that lasted at one site would still have hidden another's. It now returns one for each site.

**Test.** `test_each_sites_unmatched_telemetry_has_a_page_of_its_own`. The key of `fast_clock` has no test at a named site.

**Cost.** None to speak of. A route on the whole key must allow for the site.
