# Bug 190: a bad deploy of the whole fleet delays every decision

**Found by** a model-run tester of 0.5.0. **It is open.**

**How it shows.** All 40,000 services got a bad deploy at the rated load. The machine that was asked was not ready for 47 s, and the first rollback
came about then. 60,377 slots were escalated, and the budget's 4,000 rollbacks were done after 68 s. That is one run, at a load average of 30 to 44 on 32 cores.

**Cause, as far as it was traced.** One thread of each gate reads and judges every need of a step before it goes on, and replicas vote on all
40,000 though the budget has room for a tenth. No profile was taken.

**Why it is not fixed.** It takes either gates in several shards, or steps that put off part of a storm. Both are redesigns, and neither was tried.

**Test.** `tests/known_bugs/test_storms.py` shows that the work before an unrelated decision grows with the storm.
