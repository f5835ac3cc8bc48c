# Bug 461: with zones 30 ms apart, a narrow leader never gave way

**Found by** a model-run tester, with a network namespace for each machine. A regression from the second fix of [417](bug-417-a-full-link-of-50-mbit.md), never released.

**How it showed.** A leader on 20 Mbit/s led for all of 45 s, and a third of the evidence was not stored. With no distance it went in 2 s.

**Cause.** A challenged follower sent its load over idle connections. TCP needed five or six round trips for it, however wide the link, and the race allows 0.15 s.

**Fix.** A load that arrives late, by under a second, is followed by a second one that is timed afresh. Giving way with no win after 4 s would also do, but would move the lead again and again when every link is full.

**Test.** `test_a_narrow_leader_gives_way_though_distance_slows_the_start_of_an_idle_connection`. In the tester's script, one run at a load of 57, the leader went after 1.9 s and all was stored.

**Cost.** A race that is lost sends up to twice the ballast.
