# Bug 462: a scraper's versions swamp the gates when many services fail (open)

**Found by** a model-run tester. It is what the fix of [433](bug-433-scraped-versions-hold-back-samples.md) left, and 0.6.0 has it too.

**How it showed.** A scraper sent 6,000 services' unchanged versions every 3 s, which is within the ration. Then 2,000 of them failed, with
no deploy. None of eight unrelated faulty hosts was drained within 20 s, and all five machines waited for their gates. With all 6,000
failing and no notices, each drain took 0.2 s or less. 800 failing services were enough, and with none the drains took under 1 s.
The load was 50 to 90 on 32 cores.

**Cause.** A repeat for a failing service is not idle (`evidence/repeats.py`), so its review judges all the kept repeats again: about 12
verdicts. The ration prices it at 50 µs, and small requests of repeats never pay for an overrun (`gateway/statements.py`).

**Not yet fixed.**

**Test.** `tests/known_bugs/test_failing_scrapes.py`, marked as expected to fail.
