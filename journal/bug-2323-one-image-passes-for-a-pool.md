# Bug 2323: different programs of one image passed for a pool

**Found by** a model-run tester. Three one-pod workloads under one disruption budget ran `python -m shop.web`, `shop.worker` and `shop.scheduler`. A drain evicted the only web pod, with no page.
Three databases with one image and no command passed too. It is what was left of bug 650.

**Cause.** `actuators/kubernetes/pools.py` compared only a container's name, its image, and its command up to the first option.

**Fix.** Members must be numbered copies: alike in name, whole command and volumes but for numbers, and equal in environment. Under one controlling owner the settings may differ, since Rook gives each daemon its own host, UUID and device.

| Option | Why not |
|---|---|
| Compare only the whole command | It passes the three databases, and fails Rook, whose `--crush-location` names the host |
| Require a controlling owner | Daemons that a chart or a script makes would block every drain again, as in bug 534 |
| Trust any workloads of one owner | An operator may run a web server, a worker and a scheduler from one image |

**What stays open.** Shards that are numbered copies, with one environment and one budget, are the same objects as a pool's daemons. Only the program knows if its data is replicated.
They are evicted as far as their budget allows. So [a label now declares a pool](leaving-alone-in-kubernetes.md#the-rest), and this comparison is gone.

**Cost.** Discovery serialises and hashes part of each one-pod workload's template. Not timed. Daemons that are named by words are no pool now, and hold up their nodes' drains.
