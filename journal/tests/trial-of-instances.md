# A trial of instances on Kubernetes

A model-run trial, by a model that wrote none of the product. It lived a compressed week as an on-call engineer would, and looked for
wrong actions, silent misses, false pages and stalls. **It found 20 faults, and its last run was not clean.**

    python -m experiments.instances_trial.trial FOLDER [--scrape 15] [STORY ...]     # about 8 minutes

## The rig

Kubernetes 1.34's API server, controller manager and scheduler, Helm 4, and eight Prometheus 2.34 servers with Kubernetes service
discovery and remote write. Five machines run the default policy, with its real 15 minutes and 120 s, and page a webhook.
No container runs: one script stands in for the kubelets and exporters. Scaling is by `kubectl`, in place of an autoscaler.
There are 200 shared nodes and 900 other workloads, 70 of them with pods, so that budgets never bind.

| scraper | what it is |
|---|---|
| `main` | A ServiceMonitor's labels |
| `flaky` | The same, stopped for 15 s in every 70 |
| `ha`, `twin` | A pair with a replica label, one of which keeps being killed; a pair with none |
| `chart` | The community chart's labels for endpoints: service, node and address, and no pod |
| `rules` | `error_rate` from a recording rule over one minute |

With these, the [stories](../../experiments/instances_trial/stories.py) make 108 that run side by side: good, bad, stuck, paused, canary and
overlapping rollouts, hotfixes, people's rollbacks, StatefulSets, changes of configuration, single replicas, crash loops, scaling, and
nodes that fail, reboot, vanish, return or are uncordoned. Each waits 135 s at its end, for false pages. What each expects is model-labelled.

| commit | scrape | stories | as expected | note |
|---|---|---|---|---|
| `635df9d` | 5 s | 82 | 66 | Two of the other 16 were the stories' own mistakes |
| `c77dcfd` | 5 s | 21 | 14 | Mostly new stories. Eight more had not ended when it was stopped |
| `bcb8725` | 15 s | 108 | at least 83 | 17 were not, and it was stopped before the last few ended |
| `b553956` | 5 s | 107 | 103 | One more had not ended. Two of the other four were stories that were too strict, and were loosened |
| `82b396f` | 5 s | 107 | 101 | One more had not ended |

The host's 32 cores were shared, at a load of 35 to 97, so nothing here is a measure of speed. A run at `c1d3daa` was stopped early.

## Fixed, and seen to be

| kind | story | what happened |
|---|---|---|
| Wrong action | `crashed_then_bad` | A rollback went to a version whose pods had all crashed |
| Wrong action | `hotfix_beside`, `good_beside` | With no `pod` label, a terminating pod's errors counted against its successor on that node |
| Wrong action | `blips` | One server of a pair joined bad samples across its own restart, while its peer read healthy ones |
| Miss | `stateful_parallel` | A deploy that failed on six hosts was excused by one host, whose other pod only had noise. Seen once, by chance of placement, so its not recurring proves little |
| Stall | `reborn` | A drained node that registered again had ten votes for its drain, and none counted. Seen in one run |
| Silent miss | `crashes_later` | Every pod crashed soon after the rollout completed |
| Silent miss | `replaced_fast` | Failing pods were replaced before their third scrape. Later runs ended in a rollback, so the new page was not seen |
| Silent miss | `reinstalled` | A bad deploy came by deleting the workload and creating it anew |
| Silent miss | `cannot_pull_back`, `recreate_back`, `stuck_and_flapping`, `stuck_and_scaled` | Kubernetes's progress deadline never passed: not under `Recreate` onto an old ReplicaSet, nor while pods flap or are scaled |
| Silent miss | `budgeted` | A disruption budget held a drain back, with no page |
| Silent miss | `lone_canary` | Gaps in a failing canary's samples put its page off for ever |
| False page | `bad` | Deploying the fix at the end of a rollback paged that the rollback had failed |
| Late page | `stuck_again` | A deploy that joined a standing page waited out a back-off that grew to an hour |

## What remained at `82b396f`

| kind | story | what happens |
|---|---|---|
| Wrong action | `hotfix_stateful` with `rules` | A StatefulSet's hotfix is rolled back for the errors that the rule carries over. The first fix wanted the pod to leave and join in one change, and Kubernetes makes two |
| Wrong action | `drain_outlives_peer` | A drain that waited evicts the last ready pod. That is fixed, unless the peer dies between the commit and the drain's listing, as it did in the last run |
| Wrong target | `bad_on_bad` | A rollback goes to a version that sent only bad samples, too few to fire. It pages a minute later. This was left on purpose: a cold start looks the same |
| False page | `spot_reclaimed` | Nodes that die after a good deploy page that the deploy is failing. The fix for `crashes_later` brought this |
| False page | `repaired_by_hand` | An uncordon after a repair no longer pages, unless it comes in the drain's last second |
| Blocked | `scratch_space`, `no_history` | A refusal is tried three times, which uses up the hour's attempts. Paused and `OnDelete` workloads were fixed |
| Two pages | `dies_drained` | A drained node that dies pages both as lost and as silent |

The first and the fourth were fixed afterwards, in `2d40816`, and tested in process only.

In the last run `rebooted` with `flaky` also paged that its node was silent, 5 s before its undrain. That was not traced: the node's reboot and
Prometheus's restarts may really have made 120 s.

The manual still admits these under default settings:

- An unlabelled pair that is exactly half an interval apart, over three such servers, or a lone rule with no `:` and no `up`, fires on too few readings.
- A drain evicts a protected workload's pods.
- An undrain lifts a cordon that a person added to the agent's with plain `kubectl cordon`.
- Room that a throttle lends to a rollout can be taken by another pod.

## Not tried

Throttles, budgets that bind, the end of the 15 minutes, the loss of Galewatch's own machines or of the API server, and innocent deploys in an outage.

## What it taught

- Two fixes passed their own tests and failed here, both because Kubernetes spreads over seconds what a test does in one step.
- The same story under other labels is another test. Three of the wrong actions never showed with `main`.
- Stories that share nodes disturb each other, as real workloads do. That found the excuse by one host, which no story set out to try.
