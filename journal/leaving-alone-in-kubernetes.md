# Leaving alone what is not ours in Kubernetes

Model-run testers tried public incident reports on a real control plane. Eight bugs came from one habit: Galewatch read only the fields that it needed in order to act, and none of those by which others say "not this one".

**The rule: lose no serving pod to a template that cannot start, and leave alone what someone else has taken out, has marked, or runs in another cluster.** Unless it says otherwise, a rejected option was only reasoned about.

## A template that cannot start (3015)

Flux had pruned the old ConfigMap. The rollback stopped the only pod, and 40% errors became an outage. The code knew of the risk, and refused only for `Recreate`.

| Option | Verdict |
|---|---|
| Refuse whenever the old template names another object | Kustomize renames its ConfigMap at each edit, so good rollbacks would be refused. |
| Prove the template with an extra pod | It needs the right to create any pod, and runs a second copy of a program that may allow only one. |
| Set `maxUnavailable: 0` for the rollback | It edits a field that is the deployer's, and does nothing for a StatefulSet. |
| **Look each object up** | `actuators/kubernetes/needs.py`. A `restart` had the same fault, and shares the check. |

RBAC has no right to a Secret's name alone. The first version granted `get` on all Secrets, arguing that an agent which may update every Deployment could mount any of them already.
But mounting one leaves a rollout behind, and reading one leaves nothing. So the right is now optional, and given for one namespace at a time (3160). A model-run tester then tried what happens without it:

| The object that may not be read | The rollback |
|---|---|
| Is named by the present template too, if only for one key | Goes ahead. No deployer prunes it. |
| Is used by old pods that still run | That proves nothing. Flux prunes in mid-rollout, and a pod outlives its Secret. |
| Is needed where no serving pod would be stopped first | Goes ahead. The first version read only the strategy, and so refused even when the bad version served nothing (3161). |
| Is any other | Is refused, and the page names the right and the strategy that would settle it. |

An image pull secret was not looked up at all (3162). Its loss proves nothing, since the image may be public, so it counts like an object that may not be read.
An image that has left its registry cannot be seen from the API server, and the manual says so.

## Nodes that others took out (3016)

A cordoned node under repair was power-cycled. It now has the label `galewatch.io/taken-out`, which the runbooks' `select` excludes.
Calling it unready was rejected, because `keep` does not guard an unready host, and a cordoned node may run a last pod. It shares the third state of [a host in doubt](two-stories-of-a-missing-target.md).
Blocking every action on it in the gate was rejected too: a runner's own `kubectl drain` cordons, and would stop its own ladder.
The starter policy has no Kubernetes source, so its query leaves such nodes out.

## Old node conditions (3008)

A `KernelDeadlock` from 17 days before was sent as a new sample every 10 s. A condition now lasts 15 minutes from its heartbeat, which is three of its writers' periods.
Dating each sample by its heartbeat was rejected: a run of three would take ten minutes. `Ready` is exempt, since its heartbeat stops exactly when it matters.

## Another cluster (3012)

`init` kept the last of two `--from`, and the west's symptom restarted the east's Deployment. The command line now refuses any repeated option that takes one value.
Each discovered subject carries the UID of `kube-system`, and so does its action. The actuator compares that with its own before each call, because a kubeconfig can change at any time.
A refusal would fail the action and let a ladder climb, so the attempt is unsent: it waits, and pages. A block in the gate would be tidier, but needs each actuator's identity in the log, and would still need this check.

The watch over finished actions did not compare clusters (3164). Once a kubeconfig named another cluster, a namesake with no taint passed for a node that someone had reopened, which freed its budget and left the real one drained.
An action in force now remembers its cluster. Its undo still follows the inventory, and pages if that has moved: a cluster that was rebuilt under the same names would otherwise never be rid of its old actions.

## The rest

| Bug | Fix | Rejected |
|---|---|---|
| 3017: a drain ended a Job marked "do not disrupt" | The one eviction guard heeds the autoscalers' annotations | Heeding them in a rollback, whose broken pods any rollout would replace |
| 3018: a StatefulSet's pod stayed terminating after a `done` drain | Members look for such pods every 15 s, and page | Keeping the drain running, which stops the ladder that would fence the node. Looking only at actions in force, which leaves out a drain with no undo |
| 3028: a drain kept the node's taints from a server-side apply | The undrain gives the field back to its noted managers | Leaving it with no manager, as `scale` does: a manifest that drops its taint then removes nothing |
| 2323: numbered shards passed for a pool | A label declares a pool. The comparison of manifests and the watch of disruption budgets are gone | A better comparison: shards and replicas can have the same manifests |

## Tests

`tests/actuators/kubernetes/test_leaving_alone.py` draws marks, strategies, and objects that are present, gone or forbidden, and requires exactly the safe actions.
`tests/discovery/test_node_states.py` draws conditions and their ages. `test_templates_that_cannot_start.py` uses a real API server, and `tests/discovery/test_others_nodes.py` adds five machines and a second control plane.

A model-run tester also ran these on real programs, and they held:

- 0.9.0 was killed with two drains and a rollback behind it, and this release started with divided gates. No version changed, every subject got its cluster's label, and an undrain, a rollback and a drain followed. Reopened nodes were noticed, whichever release had drained them.
- The walk-through, and the runbooks that fence and power-cycle nodes, with short waits and no `scrape_interval_s`.
- Remote write with no replica label and no `scrape_interval_s`, beside Kubernetes's discovery. It acts after two minutes, since Kubernetes knows no scrape interval.

## Cost

None of this was timed. Each call to the actuator makes one more request, and a rollback or restart one for each object that it needs. An undrain of a node with other taints writes twice.
Each member lists the nodes that Galewatch has acted on every 15 s. The first reading after the upgrade gives every subject its cluster's label, in one large patch. Storage daemons block drains, and page, until they are labelled.
