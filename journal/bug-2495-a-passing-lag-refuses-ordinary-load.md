# Bugs 2495 and 2496: a lag that would pass made gateways refuse ordinary load

**Found by** a model-run tester of [refusing by lag](refusing-by-lag.md), before its release.

**How it showed.** With 40,000 services and 60,000 samples a second, every version was scraped each 15 s, in requests of 2,000. Two runs had 224 and 788 requests refused, samples among them, at load averages of 91 and 101.
0.8.0 refused none at 107 (2495). After three gates had been paused for 40 s, 92 requests were refused while they caught up (2496).

**Cause.** Two late probes in a row set a limit, if the second was later. A scrape costs a gate about 2 s, so that is enough. So is a quarter of a second in which a gate that is catching up passes no probe.

**Fix.** For its first 6 s a limit spares what the ration has let by. It also spares everything at a gateway whose last 15 s brought at most half as much again as the 15 s before.
A limit that has refused nothing ends at the first prompt probe, so the next scrape is spared too. A storm is limited as soon as it was.

**Test.** The scrape and the faltering gates in `tests/gateway/intake/test_admission.py`. On real processes, at load averages of 60 to 105, four scrapes then had nothing refused.
In a burst of 40,000 new versions after them, the ration declined two requests of 20, and the limit none.

**Cost.** Gates that have become too slow for the usual load look the same at first. In the model, gates that suddenly fold half of it are over 2 s behind for 15 s, where they were for 4.5 s.
That has an expected failure in `tests/known_bugs/test_late_under_load.py`. A grace of 10 s made it 23 s, and failed the test of a storm of facts.

**What is left.** A lag that outlasts the grace is an overload. At a load average of 110, where one scrape took 11 s to go in, even the longer grace had 188 requests refused.
A gateway knows no usual load for its first 25 s.
