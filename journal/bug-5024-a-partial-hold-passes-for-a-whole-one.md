# Bugs 5024 and 3707: a partial hold passed for a whole one

**Found by** three model-run testers. A team held an incident, everyone saw "on hold", and the agent drained another team's members. A hold on one kind gave the same badge. The manual's one order for a site held only its hosts.
And a team's hold on its own host left other teams' instances there open.

**Cause.** Each place that worded a hold left out whatever it had not been written for, and an incident's `held` was true for any hold.

**Fix.**

- An incident is `held` only by an unscoped hold on all kinds. Each other hold is in `held_in_part`, which the command and the console print.
- Rows and dialogs name a hold's scope, and a veto's row names the other kinds that it binds.
- The answer to a hold by selector or on an incident says what it `leaves_out`. The manual holds a site with three orders.
- A hold that covers a host covers every instance there.

**Options.** The answer could name only the other types that the selector matches now. That needs a gate, and is silent about a site whose services have yet to be discovered, so it always names them.
For 3707 the hold could have been shown as partial, which [an earlier fix](tests/features-tested-together.md) had made it on purpose. But a person holds a host to work on it, and needs it quiet. A team that may stop the whole fleet gains no power by holding the pods on its own host.
So that fix is undone, in the checker too, which lost 25 lines.

**Tests.** `tests/operations/test_several_people.py`, in Chromium, and `test_a_teams_hold_on_a_host_covers_every_instance_there`.

**Cost.** The agent leaves another team's failing pod alone for as long as its host's team holds the host. Nothing was added to a hot path, so nothing was timed.
