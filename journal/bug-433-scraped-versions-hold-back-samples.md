# Bug 433: repeats of unchanged versions hold back a scraper's samples (open, half fixed)

**Found by** a model-run tester of rollbacks. It is a regression from the fix of [188](bug-188-floods-of-facts.md).

**How it showed.** A sender of 40,000 services' unchanged versions and error rates, every 15 s, fell ever further behind. A
gate used 123 s of CPU where 0.6.0 used 18 s. At a load of 195, three unrelated drains did not come within 40 s.

**Causes.**

1. A healthy service's repeat gets a stand-in verdict. But each further repeat had all earlier ones judged in full, up to 11.
2. The ration is 2,000 notices a second, this sender needs 2,667, and a request's samples wait with its notices.

**Fixed: the first.** The stand-in stays until the service ails, or late samples or a retraction ask for a review. In one
process, at a load of 170 to 195, a repeat and a sample in rounds 10 to 16 took 1,750 to 2,780 µs of CPU before (500
services), and 210 to 260 µs after (100 services). `tests/gate/test_scraped_versions.py` counts the verdicts. A service that has
ever ailed still has all its repeats judged.

In one run of the script with six rounds, at a load of 133 to 159, a gate used 17.5 s of CPU and the drains took 1.6, 14.8 and 1.1 s.

**Open: the second.** In that run the samples still fell behind, by 31.5 s in round 6.
`tests/known_bugs/test_rations.py` shows it. Pricing a notice at 72 µs would allow 2,778 a second. It was
tried only together with a cheaper overrun, which [failed](bug-434-copies-of-a-batch-each-booked-the-ration.md). Not tried: a lower
price for a repeat alone. A gateway does not know a service's version, and the fold of a repeat is still as dear as any notice's.
