# Bug 5033: a site is blind while `doctor` calls it in order

**Found by** two model-run testers, on real processes, just after 0.10.0. It has two halves.

**A removed site blinded its successor. Fixed.** An unset site keeps its match, so that its series reach no namesake. A new site with the same match was accepted, and every series then fitted both. Letting any set site outrank an unset one would give its series to a broader match, so `SiteTables` drops only a match that a set site has exactly. The test is `test_an_unset_site_gives_up_its_match_only_to_a_site_that_has_the_same`.

**A site that has never had a sample is `ok`. Open.** Its Prometheus has the match's label only as an external label, so every answer is empty. The gate says when a signal was last heard for the whole fleet only, and the pages of blindness leave out a site from which nothing has reported. No fix was tried. `test_5033_*` in `tests/known_bugs/test_sites.py` is expected to fail.
