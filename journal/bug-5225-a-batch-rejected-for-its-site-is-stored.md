# Bug 5225: a batch that was rejected for its site is stored, and its producer jams

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** A `Producer(site="east")` began just before the site was set, while the machine that it asked first was paused or slow. The second copy got 400, so `send` raised `BatchRejected`. The first copy was then stored. Each later batch was rejected with `conflict`, and dropped. With no slow machine, the producer went on.

**Cause.** `named_site` raises before `post_events` can bar the batch's number. `Producer._store` ignores `had_other_copies` for a 400, and never gets past a `conflict`.

**Fix.** `post_events` checks the site where it checks all else that depends on the cluster's state, and bars the number before it answers 400. If the site has been set by then, the bar's basis is outdated, and the batch is stored.

**A wrong first version.** The bar alone made the natural recovery fail: set the site, send the same batch, and get "was refused before" for ever. So a `Producer` that resends such a batch takes a new name. `galewatch send` names its producer after the file, so it asks about the site before its first batch.

**Test.** `test_what_a_site_or_a_match_turns_away_is_never_evidence_and_is_counted` delivers the late copy to a real cluster. It replaces an expected failure whose gateway was a stand-in.

**Cost.** Such a refusal writes one bar to the log. A sender that numbers its own batches must change its name or the body to resend.
