# Bug 462: a scraper's versions swamp the gates when many services fail (partly fixed)

**Found by** a model-run tester. It is what the fix of [433](bug-433-scraped-versions-hold-back-samples.md) left, and 0.6.0 has it too.

**How it showed.** A scraper sent 6,000 services' unchanged versions every 3 s, which is within the ration. Then 2,000 of them failed, with
no deploy. None of eight unrelated faulty hosts was drained within 20 s, and all five machines waited for their gates. With all 6,000
failing and no notices, each drain took 0.2 s or less. 800 failing services were enough, and with none the drains took under 1 s.
The load was 50 to 90 on 32 cores.

**Cause.** A repeat for a failing service is not idle (`evidence/deploys/repeats.py`), so its review judged all the kept repeats again: about 12
verdicts. The ration prices it at 50 µs, and small requests of repeats never pay for an overrun (`gateway/intake/statements.py`).

**Fix, in part.** A review that only a repeat has asked for leaves earlier repeats' plain verdicts alone, unless instances have lately come or gone. A repeat then takes one verdict.
With 2,000 of the 6,000 failing, the tester's script now has its drains in 0.8 to 3.1 s, where the code before it still fails (one run each, at loads of 21 and 27).
Of 3,000 fresh histories none was wrong or silent.

A repeat is also only noted if its service's last verdict was failing, no instance has come or gone, and no series has changed since the run that fired it. It takes that verdict over.
In process, with 200 failing services and the test rig's checkpoints, a scrape of one service went from 1.3 to 1.8 ms of CPU time to 0.8 to 0.9 ms. A healthy one takes 0.11 to 0.17 ms (load 60).

**What is left.** With all 6,000 failing, which is 2,000 such repeats a second, the tester's script still fails (load 73). Each repeat has the rollback's need read again and told to the
arbiter, which alone knows whether it follows a rollback and so is a deploy. Having runs of small repeats pay for slow gates was not tried. They would pay four times the estimate at most, which is too little.

The three shortcuts for repeats were not merged. `take_if_idle` spares the new repeat. `is_well` and `only_repeats` spare the earlier ones, when an instance has moved or errors come and go.

**Tests.** `tests/gate/deploys/test_failing_scrapes.py`, which also compares noted repeats with judged ones over seeded histories. `tests/known_bugs/test_failing_scrapes.py` is expected to fail.
