# 2207. Samples of ever new pods, at the brief's rate, make unrelated decisions late

Found by a model-run tester, on real processes.

40,000 services send 60,000 bad samples a second, which name pods that the inventory does not list, under a name that changes with each scrape. Gateways take nearly all of it, the gates fall far behind, and drains of other hosts are escalated and late.

**Cause.** `gateway/intake/intake.py:131` and `:135` give every sample a weight of 1. Such a sample cost a gate 10 to 60 µs, against about 0.1 µs for an ordinary one. So the window (300,000) and the modest senders' reserve (50,000 a second at each gateway) let in many seconds of work.
Profiles after a larger flood also show the gate catching up slowly, since expiry, surveys and the look for silence walk all the variants.

**Runs.** In 2 runs of 2, 47 and 90 of 90 drains took over 15 s, and the slowest 47 s and 108 s, at load averages of 46 and 80 on 32 cores. Over 94% of requests got 200. With each pod's name kept, none did (12 s at most, at a load of 59). It was not run on a quiet host.

**Fix.** A series' first sample from an unlisted pod weighs 200 samples (`gateway/intake/new_pods.py`). Later ones weigh 1, since a fleet that lists only hosts may name a pod in every sample.
With the weight alone, drains were prompt, but 105 of 1,080 requests waited over 30 s, since only bytes bounded the queue. So such a request gets 503 once the queue has waited for a second.

| | Drains over 15 s, of 90 | Slowest | Refused or timed out, of 1,080 | Load |
|---|---|---|---|---|
| Before | 43 | 41 s | 34 | 61 |
| The weight | 0 | 4 s | 105 | 54 |
| And the refusal | 0 | 5 s | 247 | 42 |
| The same, with each pod's name kept | 0 | 9 s | 29 | 51 |

Each is one run. Ever new values of an ordinary label delayed no drain beyond 2 s at this rate, and have no weight.

**Test.** `tests/gateway/intake/test_new_pods.py`.

**Cost.** 4 MB in a gateway, and those refusals. A large fleet's first scrape of unlisted pods may have to be sent again. Small requests were not timed.
