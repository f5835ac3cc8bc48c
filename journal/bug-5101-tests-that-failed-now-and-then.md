# Bug 5101: tests that failed now and then

**Found by** two full runs of the tests in a fresh clone, one of them on a crowded host. Each failure was seen once.

## Receivers were left with open alerts

Seeds 14 to 18 of `test_receivers_end_up_with_what_stands_whatever_happens_on_the_way` failed on one worker, and passed alone.

**Cause.** The simulator's event loop ignored the context of each callback. An executor keeps the members' clock in a context variable, so a simulated executor set it for the whole test process, for good.
Simulated time begins on 15 January 2027, which was five days ahead. So every later resolve had an `endsAt` in the future, and the test's receiver took it for an alert that fires. Whether a worker ran a simulation before those tests depended on how work was stolen. Running one simulation and then seed 14 in one process repeated it.
It also made all simulated executors share the clock of the one that had started last.

**Fix.** The simulator runs each callback in its own context, as asyncio does. `test_the_system_keeps_its_promises` checks that no clock is left behind. The product was not at fault.

## A gate disagreed with its peers after a replay

In `test_gates_that_replay_from_an_older_seal_pass_over_the_same_records`, n1 logged that it disagreed, and was not ready after 180 s. We first took that for a bug of the product.

**Cause.** The file's tests share a cluster, and earlier ones leave records in its log that make n1, n2 and n5 go wrong. This test deletes every seal but the archived first one, so the gates meet those records again.
The first seal usually came just after n1's record. When we made it come before, n1 disagreed in both of two runs. Three of five gates are then faulty, and two cannot make a new seal.
Both runs still passed, because a sound gate wrote the newest seal again on its way, and the others loaded that. The sealer drops a candidate when the next follows at once, so that way out is a race. We read this last step from the code, and did not see the hang itself.

**Fix.** The test was wrong. The record that n1 misread is now for n2, so three gates are always sound. The first seal is awaited before it, so every planted record is always replayed.

## Prometheus did not start

**Cause.** `galewatch test` asked the kernel for a free port, closed it, and gave its number to Prometheus. Any other program could take it meanwhile. The failing run's output was not kept, so this is the likely cause and not a proved one. Users could meet it too.

**Fix.** If Prometheus says that its address is in use, it is started again on another port, up to ten times. `test_prometheus_gets_another_port_if_its_own_is_taken` holds the first port.

## Not found

`test_the_inventory_follows_a_kubeconfig_to_another_cluster` timed out once. It passed 83 runs on crowded cores. We suspected that a watch swallows its cancellation, but about 490 sources that were closed at random moments all ended, 220 of them with jumps of the loop's clock.
The chart's tests, which gave up on a quorum once at a load above 100, were not traced.
