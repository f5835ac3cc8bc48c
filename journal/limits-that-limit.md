# Every kind that takes something out of service has a cap, and a budget counts what it says

## The problem

Model-run testers wrote ordinary runbooks, and the limits that they relied on did not bind.

| bug | what they saw | cause |
|---|---|---|
| 3019 | A renamed rollback took 100 of 100 services. With no rule, drains took 40 of 40 hosts | Implied caps were looked up by two kinds' names, and drains had none |
| 3020 | All three zones were shifted away in 2 s, under a budget that showed "1 of 1" | A budget counted targets, and the zones were parameters of one tenant |
| 3021 | One zone's outage power-cycled its 100 hosts | The brake wanted 51% of the fleet healthy, and 67% was |
| 3022 | "unknown field `select`. Did you mean `select`?" | The advice searched the fields of every type of rule |

## Caps

`policy/caps.py` gives a cap by what a kind does: it takes a host out of service, rolls back a deploy, or restricts a tenant until an undo.

**My first guess was too strict, twice.** I gave hosts 15% and at least one, unless the policy had a budget for the *fleet*. Nine of the project's own tests then failed, for two reasons that users would meet too.

| first guess | what went wrong | now |
|---|---|---|
| Only a budget for the fleet replaces the cap | A policy that allows 20% of each rack got 15%, from a rule that its writer had never seen | A budget for each rack raises the cap to its own share |
| At least one host | Under 14 hosts that is one. A host that stays broken holds its place, so it blocked every other repair | Five, but at most half of the hosts, and never fewer than one |

With both changes the nine passed unchanged. A plain `at_least: 5` was no option, since it is no cap for five hosts.

One cap shared by all kinds on hosts would be truer to "15% out of service". But a page would then name one kind for another's actions, and a stuck reboot would block drains. Each kind has its own, as a declared budget would.

**The second guess was too loose, twice.** A model-run tester, who wrote none of it, found both on five real machines with 40 hosts and 40 services.

| bug | second guess | what ran | now |
|---|---|---|---|
| 3140 | Any declared budget replaces the cap | "A tenth of each rack, and at least one" drained all 40 hosts, each in its own rack. With no rule it would have been 6 | The cap stays, at the rack's share if that is over 15%. It binds only where `at_least` adds up |
| 3141 | A policy does not say whether a restart takes anything out of service, so it gets no cap | 40 restarts and 40 deleted pods, with no page | 10 of each, and a page. As for hosts, a kind is taken to disrupt unless it says `stays_in_service` |

The new `disruption_budget` counts an action with no undo for its `settles_s`. Counting it until its symptom goes would be no cap for pods, since a deleted pod's symptom goes with it.
A fixed 15 minutes would have held up the 600 replacements of a zone's outage for hours. So it is a pace and a page, and a false alarm that nobody answers still reaches every service in the end.
Its price showed in one runbook: of eight volumes that filled at once, three waited 10 s to grow, and that paged.

The default policy declares all its budgets and has no brake, so the benchmark meets none of this.

## Places in a budget

A target now takes one place for each item that it has in force. With `within_s`, it takes one for each action. Three things still count once, because that is what is true of them or was promised:

- A drain or a throttle with several causes, since the target is drained only once.
- A host under the implied cap, which is about hosts out of service.
- A service's rollbacks, each of which reverts another deploy.

One fault stays (bug 3249). An item that the budget blocks keeps its target's turn, so the item that holds the place is not repeated. That pages after a minute. Passing the turn on would let the repeats reset that page.

The limit is still a share of the *targets*, since nobody knows how many zones or volumes there are.

## Brakes for a rack

A rack's hosts lie in all shards, and a shard that restarts must say the same as one that did not.

| option | |
|---|---|
| Each shard sends every rack's counts in every round | Not built. The cost grows with the racks even when all is well |
| Each shard sends changes | Not built. A halted shard counts without sending, so the sums would drift |
| **Each shard sends how many hosts are unwell, only for the racks that have any. The arbiter knows each rack's size** | Kept. A healthy fleet sends an empty table |

The arbiter judges only the racks whose counts or hosts changed, or whose brake is about to lift. A rack of fewer than five hosts is never braked, since two ordinary faults would be most of it.
A pool is named by `Brake.pool_of` from a subject's labels, so other pools than racks need only a way to list their hosts.

With the starter policy, a power cycle added and a real Prometheus, 100 of 300 hosts died over ten seconds, and the leader was killed. None of them was restarted, and there was one page.
A dead host in another rack was restarted and power-cycled. When the rest came back, the one that stayed dead was restarted after 67 s.

## The tests

`tests/gate/actions/test_caps.py` checks at every step of 16 random histories that a budget allows, and shows, exactly its limit. `tests/runbooks/test_rack_brakes.py` does so for racks, while hosts fail, move, change labels and leave.
`tests/operations/test_restraints.py` has each bug on real processes.

## The cost

A policy that relied on having no cap must now declare `share: 1`. A rack's brake also holds back the repair of a rack in which half of the hosts really are broken, and pages.

With 20,000 hosts in 1,000 racks, a round of 1,000 samples took this much processor time in one gate. Each figure is the mean of 100 rounds, in each of two runs, on a host with a load average of 94.

| the brake | 950 racks yet to report | all hosts healthy |
|---|---|---|
| `per: fleet` | 0.80 and 0.81 ms | 1.00 and 1.06 ms |
| `per: rack` | 0.90 and 0.92 ms | 1.28 and 1.00 ms |
