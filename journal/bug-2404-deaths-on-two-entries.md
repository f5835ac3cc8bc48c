# Bug 2404: a divided gate takes minutes to set a deadly batch aside

**Found by** a model-run tester, on real processes, by running bug 2205's case with `shards=2`. It was not run on 0.8.0, where that bug was open.

**How it shows.** A batch of 45,000 facts takes a gate's parts past their memory. In one run nothing was set aside after 120 s and 150 deaths, and `/v1/decisions` gave 503.
In the other it took 102 s and 206 deaths. `gate_down` and `gate_part_failing` paged. Undivided gates passed the same batch within a minute, three times in three.

**Cause.** The dealer dies on the batch, but not always, and a shard on the next entry. One gate failed on "210 to 277", "1 to 209", "210 to 298", "1 to 209" and so on.
`Suspects.blame` in `gate/server/suspects.py` kept one range, so each death wiped out the other's count. Since bug 2086's fix, a death must repeat once more in a row.

**Fix.** A gate suspects the last eight ranges that it failed in, and counts deaths for each entry. A gate of one process had the same mistake in its note on disk, which now keeps eight ranges too.

**Tests.** `tests/gate/server/test_suspects.py`, with seeded deaths in three places.

**Runs.** With two shards, and each part killed once it grew by 15 MB, the page came after 17 and 56 s, at loads of 35 to 60. One run of the old code took 42 s, and showed the alternation.
So these runs show that the alternation is gone, but are too few to show a gain in time.

**Cost.** After restarts, up to eight reads' entries are folded one by one, and not one read's.
