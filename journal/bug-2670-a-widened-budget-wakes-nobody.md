# Bug 2670: a need stayed blocked by a budget that had grown

**Found by** a model-run fixer, in a random history of [bug 2439](bug-2439-untraced-histories.md), and then shown on real processes.

**How it showed.** A rack had one ready host and one unready, and a budget of half allowed no restart there. A reboot then took the unready host out, so that it counted again and the budget allowed one.
The restart was still blocked 40 s later.

**Promise.** D2: a needed action commits within 15 s. By docs/policy.md, a share of hosts counts those that an action has taken out.

**Cause.** Blocked needs were woken only when a target left a count, or a patch changed a rack. This is the one count that makes room when a target joins it.

**Fix.** `Holdings.update` then wakes the queues of the hosts' budgets, in that rack and in the fleet.

**Test.** `tests/gate/actions/test_widened_budgets.py`. On five real machines the restart then committed together with the reboot, 1.2 s after that one's samples.

**Cost.** One look at those queues for each action on an unready or unlisted host. Not timed at scale.
