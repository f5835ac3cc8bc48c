# 426. A new cluster answered 503 for good if a generation began before its tokens existed

Found by a model-run tester. The fix of 109 laid it open. **Fixed.**

**How it showed.** The members were wiped to found a new cluster, and a worker kept its data folder. The cluster waited for its tokens
for ever, so nobody could read, stop or resume.

**Cause.** The worker's sighting began a generation at once: wrongly with a new id ([418](bug-418-sighting-from-another-cluster.md)), and rightly with the
old one. Every generation's record counted as bearing on the tokens, and a gateway makes the first restatement only while no entry has.

**Fix.** A generation bears on the tokens only if it revokes them. One function now says what an entry does to them, for both the index and the table.
Gateways still fetch them anew in each generation, since their basis names it.

**Test.** `test_a_cluster_gets_its_first_token_although_a_generation_began_before` in `tests/log/test_tokens.py`.

**Cost.** A restatement, a grant or a revocation is decoded twice. Not timed. A cluster that is founded again under its old id, beside an old worker, starts stopped and pages.
