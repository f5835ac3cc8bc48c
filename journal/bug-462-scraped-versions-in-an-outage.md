# Bug 462: a scraper's versions swamp the gates when many services fail

**Found by** a model-run tester. It is what the fix of [433](bug-433-scraped-versions-hold-back-samples.md) left, and 0.6.0 has it too.

**How it showed.** A scraper sent 6,000 services' unchanged versions every 3 s, which is within the ration. Then 2,000 of them failed, with
no deploy. None of eight unrelated faulty hosts was drained within 20 s, and all five machines waited for their gates. With all 6,000
failing and no notices, each drain took 0.2 s or less. 800 failing services were enough, and with none the drains took under 1 s.
The load was 50 to 90 on 32 cores.

**Cause.** A repeat for a failing service is not idle (`evidence/deploys/repeats.py`), so its review judged all the kept repeats again: about 12
verdicts. The ration prices it at 50 µs, and small requests of repeats never pay for an overrun (`gateway/intake/statements.py`).

**The first fix.** A review that only a repeat has asked for leaves earlier repeats' plain verdicts alone, unless instances have lately come or gone. A repeat then takes one verdict.
With 2,000 of the 6,000 failing, the tester's script now has its drains in 0.8 to 3.1 s, where the code before it still fails (one run each, at loads of 21 and 27).
Of 3,000 fresh histories none was wrong or silent.

A repeat is also only noted if its service's last verdict was failing, no instance has come or gone, and no series has changed since the run that fired it. It takes that verdict over.
In process, with 200 failing services and the test rig's checkpoints, a scrape of one service went from 1.3 to 1.8 ms of CPU time to 0.8 to 0.9 ms. A healthy one takes 0.11 to 0.17 ms (load 60).

**The second fix.** With all 6,000 failing that was not enough. Each repeat had its need read and told to the arbiter, which alone knows whether it follows a rollback. Worse, the need was
then read every second until a newer run had come, and a scraper's next repeat always came first.

A repeat can allow a rollback and never rules one out. So those readings now share a ration of 200 a second. A worker knows of rollbacks, and ignores a repeat for a service that has had none.
The other option was for shards to remember which services may have been rolled back. That needs lasting state that old data lacks.

| | before | after |
|---|---|---|
| A gate's CPU for each repeat, in process, at 670 a second | 577 µs | 122 µs |
| A cluster with all 6,000 failing, one run each: ten unrelated drains | 0.7.0: none within 30 s (load 69) | 0.1 to 0.7 s (load 37) |
| … the busiest gate | 0.98 of a core | 0.25 |

**Cost.** In such an outage, a redeploy of a service whose errors never stopped is seen 30 s late, and up to 300 s in a larger one. A failing service whose instances have lately moved still takes a verdict for each repeat.

The three shortcuts for repeats were not merged. `take_if_idle` spares the new repeat. `is_well` and `only_repeats` spare the earlier ones, when an instance has moved or errors come and go.

**Tests.** `tests/gate/deploys/test_failing_scrapes.py`, which also compares noted repeats with judged ones over seeded histories.

## A redeploy no longer waits behind the outage

No rollback happens that nobody was for, and a shard sees both the votes and a person's request. It notes that on the need's watch, and such needs have a ration of their own.
The watch lasts as long as the errors do, and errors that end and return are read at once anyway. So this needs none of the lasting state that had spoken against it.

**Test.** `test_a_redeploy_does_not_wait_behind_the_repeats_of_an_outage`, for the agent's rollback and a person's. Both failed before.

**Not covered.** If over 3,500 services go on failing after somebody was for their rollbacks, they wait for one another, 200 a second. A service that was rolled back before the upgrade, and has failed ever since, still waits with the rest.
