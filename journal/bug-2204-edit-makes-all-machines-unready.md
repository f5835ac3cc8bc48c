# 2204. Declaring three more signals makes all five machines unready at once

Found by a model-run tester, on real processes. **Open.**

At 40,000 services with no `--processes`, a policy edit declares three more signals of instances, which nothing sends or reads. Every machine leaves its session in the same second to run more workers, and none is ready for some seconds.

**Cause.** `replica/server/worker.py:218` lets zones take turns only if the crew at most triples. Past 600,000 series a member wants three workers and a feeder, and four is over three times one.

**Runs.** All five were unready at once in 2 runs of 2 (one on 0.8.0), for 2.2 s and 1.2 s. With one more signal, none ever was.

**Test.** `tests/known_bugs/test_resizing_at_once.py`, which is expected to fail.
