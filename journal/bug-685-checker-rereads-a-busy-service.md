# Bug 685: the checker seemed never to end on some storms

**Found by** a model-run benchmark: `bench hard-storm --seed 4102 --duration 36` had not ended after 400 s, where its neighbours took 150 s.

**Cause.** While a service's rollback is in doubt, the checker judges it again after each of its samples, and each judgement read all of its samples so far.
In that seed the doubt fell on three of the seven busiest services, which send 440 to 3,100 events/s. The time grew with the square of their samples. Nothing looped, and no verdict was wrong.
A full-size run on four cores was too overloaded to show it, and one at 0.15 has no service that busy. A record of the full-size load alone did: its replay took 261 CPU-seconds.

**Fix.** Each instance's samples are kept in the order of their dates, with the bad ones apart, and questions are answered by bisection (`lab/check/stretch.py`).
The replay then took 38, with the same verdict byte for byte. [A faster checker](a-faster-checker.md) has the rest.

**Test.** `tests/check/test_cost.py` counts calls. Four times the samples took nine to ten times the calls, and must take less than 4.5 times.

**Cost.** A few more references to each sample of a service that has a deploy.
