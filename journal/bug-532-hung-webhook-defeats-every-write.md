# Bug 532: a hung admission webhook defeated every write, and one refused eviction stranded the other pods

Found by a model-run tester, who compared a drain with `kubectl drain`.

**Cause.** The actuator gave up after 10 s, just when the API server gives up on a webhook and goes on. And any 4xx for one eviction failed the whole drain.

**Fix.** A write waits 40 s, which is past the server's own limit. A refused eviction holds back only its pod, as a disruption
budget does, and is asked for again: an operator that denies with 400 may be moving the pod itself.

**Test.** `tests/actuators/kubernetes/test_admission.py`, with real webhooks.

**Cost.** A refusal that will never end, such as a missing right to evict, pages after 60 s and not at once. Evictions still go
one at a time, so that at most one follows an abort. Under a hung webhook that is six pods a minute.
