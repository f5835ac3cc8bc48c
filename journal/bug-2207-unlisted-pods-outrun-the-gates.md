# 2207. Samples of ever new pods, at the brief's rate, make unrelated decisions late

Found by a model-run tester, on real processes. **Open.**

40,000 services send 60,000 bad samples a second, which name pods that the inventory does not list, under a name that changes with each scrape. Gateways take nearly all of it, the gates fall far behind, and drains of other hosts are escalated and late.

**Cause.** `gateway/intake/intake.py:131` and `:135` give every sample a weight of 1. Such a sample cost a gate 10 to 60 µs, against about 0.1 µs for an ordinary one. So the window (300,000) and the modest senders' reserve (50,000 a second at each gateway) let in many seconds of work.
Profiles after a larger flood also show the gate catching up slowly, since expiry, surveys and the look for silence walk all the variants.

**Runs.** In 2 runs of 2, 47 and 90 of 90 drains took over 15 s, and the slowest 47 s and 108 s, at load averages of 46 and 80 on 32 cores. Over 94% of requests got 200. With each pod's name kept, none did (12 s at most, at a load of 59). It was not run on a quiet host.

**Test.** `tests/known_bugs/test_unlisted_pods_in_the_window.py`, which is expected to fail.
