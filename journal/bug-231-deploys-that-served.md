# Bug 231: a deploy that had served well was rolled back in an outage

**Found by** a model-run tester, who staged two limits that the manual admitted on real processes.

**How it showed.** A harmless deploy served for 10 s. Then its dependency failed, and the deploy was rolled back. In one scene the two services called each other, and failed within one scrape.
In the other, the deployed service showed the outage 6 s before anything else did.

**Cause.** A survey never asked whether the errors began with the deploy. So a tie in a cycle went against the deploy, and so did the first seconds of an outage.

**Fix,** in `replica/causes/suspects.py`. A deploy *has served* if the series that now fail were still seen well 2 s after it. New pods that were never well have not.
At first this counted [the old version's samples](bug-2400-deploy-that-never-served-is-excused.md) and [the time before an alert](bug-2401-alert-passes-for-serving-well.md) too.

- In a cycle, such a deploy is blamed only if its errors were seen a sample before the dependency's, or keep to half of its instances at most. Otherwise it is excused, and the outage pages.
  The dependency's other dependants count as witnesses again. In a cycle they are all downstream of the deploy, which had silenced them.
- Its rollback waits until 8 s after its errors began, if it has a dependency, or if anything else in the sample of the fleet has just begun to fail.
- While failures rise across the fleet, so does any rollback whose first bad sample came 2 s or more after the deploy.

[A wait for every rollback](bug-231-scores-in-outages.md) was rejected earlier. This one leaves alone the deploy that fails as it arrives.

## Scores

`python benchmarks/causes.py --rare --storm --size middling --seeds 23101-23112`, one run each, in virtual time. The seeds were fresh for the second row. The third row's rule was chosen from that row's one failure.

| rules | innocents of 790 | guilty missed of 178 | median and p99 of those taken, s | escalations |
|---|---|---|---|---|
| Before | 1 | 6 | 0.19, 7.1 | 15 |
| A deploy that served waits only if it has a dependency, or failures rise | 1 | 6 | 0.19, 7.1 | 15 |
| **Also if one other service has just begun to fail** | 0 | 6 | 0.19, 7.1 | 15 |

Seeds 23117 to 23120 were fresh for the last row. Before and after, they had no innocent of 201 rolled back, no guilty of 63 missed, and the same times.
One innocent is too few to show a gain. The benchmark shows that nothing was lost, and the tester's two scenes, which now pass, show the gain.

**Wrong guesses.** I expected overlapping outages to be what was left. Seeds 2601 to 2618 once had two such rollbacks. With a first form of this fix they had none among 373 victims of racks, and one among all 1,257 innocents.
That one was a first victim with too slow a scrape to be seen well, which led to the third rule. It was not rerun with that rule.

A first form also took every dependency that did not yet fail for tied. Another excused the deploy as soon as its dependency rose, before the rest of a long cycle had been scraped.
Both excused guilty deploys: 12 of 12 and 22 of 180 in the test's scenes. Now a witness that came later does not count, and the rest of the cycle is awaited. None of the 180 is excused.

**Tests.** `tests/replica/causes/test_deploys_that_served.py`.

**Cost.** On real processes, a deploy with a dependency that served for 8 s and then failed was rolled back 6.7 s after its third bad sample, against 0.2 s on 0.8.0 (40 services, one run each, loads of 123 and 108).
A large fleet was not timed. A guilty deploy that serves first, and then breaks its whole cycle within one sample, is paged and not rolled back. No format changes.

## What is left

Each of these has the log of a bad deploy. The first two are expected failures, `test_231_*` in `tests/known_bugs/test_no_full_fix.py`.

- An outage shows nowhere else for over 8 s. A rollback is due within 15 s, so some outage outlasts any wait.
- A cycle fails before the new version has been seen well. To excuse that would bring back bug 175.
- A service with no dependency is the very first to fail. The wait could cover it too, at 8 s for every late failure. That was not tried.
- Spikes on two instances just before a cycle's outage make the deploy seem first. That was 1 of 60 fresh seeds in the test's noisy scene.
