# Bug 2323: different programs of one image pass for a pool

Open, and in 0.8.0 too: it is what is left of bug 650. Found by a model-run tester.

Three one-pod workloads under one disruption budget run `python -m shop.web`, `shop.worker` and `shop.scheduler`.
`_program` in `actuators/kubernetes/pools.py` compares a command only up to its first option, so they are a pool. A drain evicted the only web pod, with no page.

On real processes it failed twice. With `python web.py` the drain is blocked. Test: `tests/known_bugs/test_pools_of_one_image.py`.
