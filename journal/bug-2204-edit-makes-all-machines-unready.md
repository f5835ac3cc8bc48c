# 2204. Declaring three more signals makes all five machines unready at once

Found by a model-run tester, on real processes.

At 40,000 services with no `--processes`, a policy edit declares three more signals of instances, which nothing sends or reads. Every machine leaves its session in the same second to run more workers, and none is ready for some seconds.

**Cause.** Zones took turns only if the crew at most tripled. Past 600,000 series a member wants three workers and a feeder, and four is over three times one.

**Runs.** All five were unready at once in 2 runs of 2 (one on 0.8.0), for 2.2 s and 1.2 s. With one more signal, none ever was.

**Fix.** Zones always take turns, 15 s apart. The exception was meant for a large first inventory, so it now applies only when the fleet was empty before.

**Test.** `tests/replica/test_resizing.py`. With that edit on real processes, at least three machines were ready throughout (one run).
In a cluster's first 30 s the gates still all change their shards at once, and none was ready for 6 s.

**Cost.** When a running fleet more than triples at once, the last zone keeps its old workers for 60 s. Two zones have new ones after 15 s.
