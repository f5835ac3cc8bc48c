# Bug 2045: a brake with `select` bound nothing

**Found by** a model-run tester. "Restart no service while the `role=db` hosts are down" restarted five, and `why` said that the brake had passed.

**Cause.** `select` chose both the subjects that were counted and the targets that were bound. No service has `role=db`.

**Fix.** It chooses only what is counted, as the manual said. Binding every target only when its sort differs would have left "reboot no web host while the databases are down" as broken.

**Test.** `tests/runbooks/test_brakes.py`, which had required the old rule. The checker's rule changed with it, and forbids more.

**Cost.** If one kind has a brake for each of two pools, an outage of either now holds back both, with a page. Two kinds keep them apart.
