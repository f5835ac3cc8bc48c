# Bug 5201: workers behind narrow links never catch up

**Found by** a model-run tester, on real processes.

**How it showed.** Five members and five workers took 20,000 events a second, and the links to the workers were narrowed to 120 kB a second. Gateways refused most events for 20 s, but no worker caught up. They then took the whole load again, while no replica voted.
Each fault escalated, and was drained up to 62 s late, once the groups had moved to the members. That happened in both runs, and on 0.10.0. With sound links every drain came at once.

**Cause.** This is from reading, and from the workers' logs. A worker that is behind asks for chunks of up to 2 MiB with a fixed patience of a second or two. An answer that comes later is thrown away and asked for again, so copies fill the link. Workers stood at one entry for 30 s.
After 20 s the feeder closes such a worker's share. `Feeder._await_workers` counts only open shares, so the zone then passes for current.

**Status.** Open. Its test in `tests/known_bugs/test_core_of_0_11.py` covers the second cause only.
