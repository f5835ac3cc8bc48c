# Test reports

Audits, trials and reviews, each by a model-run tester that had not written what it tested. They describe the code of their time.
The designs of the checker, the simulator and the benchmark are in [the journal's index](../README.md#knowing-that-it-works).

| entry | method | result | limits |
|---|---|---|---|
| [The tests that were replaced for 0.11.0](0.11.0-review-of-tests.md) | A model-run review of the planted bugs, the simulator's judges and the tests of recovery | No planted bug was dropped. Two changes were too loose, and are tightened | The checker's changes for 0.11.0 were not read |
| [Held-up heartbeats and stalls, before 0.11.0](0.11.0-stalls.md) | Keep senders out by dead gateways, refusals and upgrades, and plant errors for the checker | Three new ways to act on healthy hosts, two of them fixed. The checker had stopped enforcing a brake | Small fleets, and four of the seven fixes were not run |
| [Healing and restores, before 0.11.0](0.11.0-healing.md) | A record under lost members, a mixed cluster, and repairs after a healing | Three bugs. Two lose acknowledged events after a restore by hand, and one of those is fixed | Small fleets on a crowded host, with no TLS |
| [Rights and sites, before 0.11.0](0.11.0-rights-and-sites.md) | Tokens through an upgrade under kills, floods of logins, and matches that are patterns | No token was lost or revived. Three bugs from the fixes, all fixed | A mock issuer and small tables |
| [The core before 0.11.0](0.11.0-core.md) | Four records under faults, random input across layouts, and scenes of overload and rate limits | Nothing lost or repeated. Five open bugs, two of them new since 0.10.0 | Four shared cores, and small fleets |
| [The operator's tools, before 0.11.0](0.11.0-operators.md) | One repair in the middle of another, and upgrades from 0.10.0 | Six bugs. Two lose or misreport acknowledged events after a restore by hand | Small fleets on one host, with no TLS |
| [The outside cases on 0.10.0](the-outside-cases.md) | All 459 reproductions and feature checks, on the final code | 371 held unchanged and 74 as adapted copies, 9 failed, and 5 were not staged | A crowded host, so two late results may hide a regression |
| [A newcomer reads 0.10.0](a-newcomer-reads-0.10.0.md) | Follow one event through the code, then review each changed test and check | 32 docstrings rewritten. No released decision changes, and the checker's speed-ups change no answer in 84 lives | One test is weaker in a way that matters. Two checks were too, and their narrowing has had no review |
| [Testing trust, and the second climb's changes](testing-trust-and-the-second-climb.md) | A model-run tester's runs on selectors, shadows, the report, silent hosts, deciders' faults and an upgrade | No bug in the code. The manual's recipe for going live could leave hosts drained | Small fleets and light load |
| [Testing the divided gate](testing-the-divided-gate.md) | A model-run tester's runs on deciders, shards, joined entries, patches and upgrades | Four fixes: claims in one round, outcomes behind a backlog, stray 429s, the overview's cost | More refused calls at a true rate limit (57 settles for 500 drains, from 14) |
| [Incidents, teams, sign-on and waiting, tested together](features-tested-together.md) | Mend where the features meet; `resume` lifts all that its sender saw | Nine faults mended, four of which let a scoped order reach too far | A failing service's status names its hosts; `resume` can lift a stop that its sender did not read |
| [Review of the changed fault tests and promises](review-of-changed-promises-for-scale.md) | A dead machine that was loading loses its groups after 4 s again, up to 200,000 services | Decisions within 15 s in three scenes that 0.9.0 handled | Larger fleets, and workers that never finish loading, still wait longer than in 0.9.0 |
| [Faults against caches, moves and healing](faults-against-caches-moves-and-healing.md) | A cache shares all of a chunk or none, and only workers host a gate's parts | Three bugs fixed. No lost entry, wrong action or disagreement on real processes | Readers of a chunk with a bad frame each read the log once |
| [The audit](audit.md) | Test the checker too, offer three times the capacity, and give orders while machines fail | Eight gaps in the checker, a loose memory bound, two bugs that left a need undecided for 27 s, and over 30 more around orders, vetoes, edits and clocks | Retractions, tokens and the rules among shadow actions are judged on no record |
| [The audit of 0.5.0](audit-0.5.0.md) | Follow every repair in the manual under load, and cut the power, with a second checker | Nothing lost or repeated; a minority that stayed ready too long, and a late page | Repairs ran only at small scale, and the checker keeps some loose allowances |
| [The audit of 0.6.0](audit-0.6.0.md) | Cut the power of one machine and of all five at the Today row, and follow the repairs and upgrades | P1 to P6 kept | One wrong rollback, from telemetry that lagged the inventory, which neither checker saw |
| [The audit of 0.8.0](audit-0.8.0.md) | Run `chaos` whole and divided, and ladders with a second recorder | Within the faults that the guarantees allow, nothing was lost, repeated or read out of order | It found two faults of the product and one of the checker |
| [Earlier fault runs](earlier-fault-runs.md) | Keep only the last audit's figures in the manual | A record of the larger runs before 0.1.0, and of an overload | They were not repeated at that size |
| [A trial of restarts](trial-of-restarts.md) | Restart, upgrade and repeat as a user would | One wrong action, from a retraction resent across an upgrade | Each scenario ran once or twice |
| [A trial of stalls](trial-of-stalls.md) | Try to stall a cluster with input under its limits, and review the changed checks | A wrong rollback, a crash and several stalls, fixed | Floods of facts and deploy notices can still delay decisions |
| [A trial of instances](trial-of-instances.md) | Live a compressed week on a real control plane, with 108 stories side by side | Twenty faults, most of them fixed | No run was clean |
| [Runbooks, tried as an SRE would](testing-runbooks-as-an-sre.md) | A model-run test on small real clusters | Two wrong actions, fixed | No load, and no real receiver |
| [Faults across layouts](faults-across-layouts.md) | A model-run test in which each member divides its gate differently | No gate diverged | Late actions on a crowded host |
| [A review of checks changed for slices](review-of-checks-changed-for-slices.md) | A model-run review of each changed expectation | Five checks are as strict as before | Its own changes were not reviewed |
| [Reading the manual](readers-of-0.8.0.md) | A model-run reader writes a runbook from the manual alone | Five gaps mended, and 1,800 lost words restored | The restored steps were not tried again |

Tests of particular fixes, and reviews of changed checks:

- [The audit of 0.10.0](audit-of-0.10.0.md)
- [A record under faults and wrong clocks, before the fixes of 0.9.0](record-before-the-fixes-of-0.9.0.md)
- [A record against every promise](record-of-the-promises-of-0.9.0.md)
- [Review of the checks that changed for 0.7.0](review-of-changed-checks.md)
- [Review of the checks that changed for rounds](review-of-checks-changed-for-rounds.md)
- [Review of three checks that changed during the work on speed](review-of-checks-changed-for-speed.md)
- [Model-run testers of 0.7.0, and their leads](testers-of-0.7.0.md)
- [Testing the fixes of repeated effects and late orders](testers-of-effects-and-orders.md)
- [An independent test of 0.8.0's fixes to evidence, labels and drains](testers-of-evidence.md)
- [Testing rounds](testers-of-rounds.md)
- [Testing the fixes of absences, brakes, shared drains and clock steps](testing-absences-and-brakes.md)
- [Testing clients, discovery and models](testing-clients-and-connectors.md)
- [Testing the fixes of evictions, scales, rates and corrected clocks](testing-evictions-scales-and-rates.md)
- [Testing the fixes of fences, evictions, scales and versions](testing-fences-scales-and-versions.md)
- [Testing the watch on hangs, refusals by lag, and the log's time](testing-hangs-lag-and-time.md)
- [A tester's pass over holds, retention, items, the console and Kubernetes's verbs](testing-holds-retention-and-verbs.md)
- [Testing the fixes of ladders, vetoes and budgets](testing-ladders-vetoes-and-budgets.md)
- [Testing the fixes of logins, aborts, tokens and selectors](testing-logins-aborts-tokens-and-selectors.md)
- [Testing the fixes of queries and labels](testing-queries-and-labels.md)
- [Testing the fixes of queries, archives and late notices](testing-queries-archives-and-late-notices.md)
- [Testing the fixes of queries, joint symptoms and clocks](testing-queries-symptoms-and-clocks.md)
- [Testing the fixes of recoveries, drills and receivers](testing-recoveries-and-receivers.md)
- [Testing the second round of fixes](testing-second-round-of-fixes.md)
- [Testing the fixes to succession and discovery](testing-series-and-discovery.md)
- [Testing the fixes of sliced workers, entries set aside and deploys that served](testing-slices-set-aside-and-served-deploys.md)
- [Testing the core and the twenty runbooks](testing-the-core-and-twenty-runbooks.md)
- [Testing the operator's tools](testing-the-operators-tools.md)
- [Testing the shared log of an upgrade, the archive's fixes, and drills](testing-the-shared-log-of-an-upgrade.md)
- [An independent test of the speed work](testing-the-speed-work.md)
- [Testing throttles, logins and copies](testing-throttles-logins-and-copies.md)
- [Testing the clients and connectors for 0.11.0](0.11.0-connectors.md)
- [Testing the fixes of holds, vetoes, retries and severities for 0.11.0](0.11.0-orders.md)
- [Testing the fixes of absent and late evidence for 0.11.0](0.11.0-absence.md)
- [Testing the second fixes of held-up heartbeats and orders for 0.11.0](0.11.0-second-fixes.md)
- [Testing the actuators' fixes for 0.11.0](0.11.0-actuators.md)
