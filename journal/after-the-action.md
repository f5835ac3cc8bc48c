# What an action leaves behind on Kubernetes

Model-run trials of 0.5.0 found three actions that ended well and then did harm. Everything here ran against Kubernetes
1.34 with Helm 3.19 and 4.2, unless it says "on paper".

## A rollback that blocked the fix

The API server gives each field that a write changes to the writer. So after a rollback the image was Galewatch's, and
the team's next `helm upgrade` failed with a conflict, in the middle of their incident.

| Option | Verdict |
|---|---|
| Write under the deployer's name | On paper: a manager is a name *and* an operation, so `helm` by update still conflicts with `helm` by apply. |
| Apply server-side as the deployer | On paper: it needs the right to patch, and must restate every field that the deployer owns, or they are deleted. |
| Clear `managedFields` | On paper: the next apply gives all existing fields to `before-first-apply`, and conflicts with that. |
| Give the fields to nobody | On paper: no conflict, but an apply removes only its own fields. A variable that the rollback restored would stay for ever. |
| **A second write, which moves our fields to the manager that applies** | Chosen. It needs no new right. |

With two appliers, such as a chart and an image updater, each field goes to the one that owns the nearest part of the
tree, and to nobody if both do. Sharing it would make each conflict with the other.

The second write cannot be part of the first, so there is a moment in which an apply still conflicts. It is made at once,
and again by whichever machine advances or ends the action. It carries the same mark and is conditional like every write,
so at-most-once is as it was.

Client-side deployers have no conflicts, but remove only what their own record of the last release has. kubectl keeps
that record on the object, so the rollback updates it. Helm 3 keeps it in a Secret, and the right to write Secrets is too
much to ask. So `helm rollback` is left to the person.

## StatefulSets

Restoring the template is not enough: the controller waits for the broken pod to become ready before it replaces any.
The rollback evicts pods that are neither ready nor on the restored revision. Eviction needs no new right, and such a pod
serves nothing.

## A throttle that blocked a rolling update, and an uncordon that nobody saw

Both came from one gap: nothing looked at an action after it had ended. Now the executor hands the actuator the actions
in force every 3 s.

| Who notices an uncordon | Verdict |
|---|---|
| Discovery, which watches nodes anyway | On paper: a cluster with an inventory file would have none. |
| The actuator, by listing objects with our label | On paper: it cannot see a quota that was deleted, needs another right, and lists every node for ever. |
| **The actuator, for each action that the gate has in force** | Chosen. With none in force it makes no call. |

For the throttle, slack in the quota would go to the surging tenant at once. Lending to whatever is rolling out lets a
tenant that has scaled up grow through a deploy, and lends nothing to `Recreate`, which has no second ReplicaSet. So the
throttle records each workload's size, and lends only within that and the rollout's surge. Kubernetes cannot reserve room
for one workload, so another can still take what was lent.

## Credential plugins

The client library ran plugins, and kept inline keys in temporary files. Its source shows why failed probes leaked: it
never closes the descriptor from `mkstemp`, makes a file for each new certificate, and leaves a plugin that hangs running.
We now run the plugin ourselves, and give the library files with no name, which go with the process however it ends.

`insecure-skip-tls-verify: no` turned verification off because kubectl reads YAML 1.1, and we read 1.2, where `no` is a
string. An empty `certificate-authority-data` hid the authority's file in the same quiet way.

## A compressed week

`experiments/kubernetes_week/week.py` runs 19 stories at once on a real control plane, with Helm and a real Prometheus,
and kills the follower's machine among them. Two things came of it.

A node was deleted while its drain still waited for a terminating pod, as an autoscaler would do. The actuator called
that overruled, which paged, and could give the budget back. Such a drain is now done. The first runs missed this,
because their pods ended at once.

A controller that puts the bad version back during the rollback gets a second decision, since its edit is a new deploy
and ends the veto. The actuator declines that one and changes no template, so I left it.

An independent, model-run week then found what mine had not.

| Found | Now |
|---|---|
| A drain waited behind a disruption budget, the pod's only peer died, and the drain then evicted it | A drain notes which pods had a ready peer, and looks again before a delayed eviction. Refusing every last pod would have overridden a policy that allows them |
| That wait, and a `Recreate` rollback that left no pod, were silent for ten minutes | An actuator's note may begin with `blocked: `, and a minute of the same note pages |
| Kubernetes does not time a `Recreate` onto an existing ReplicaSet, and scaling or a crash loop renews its deadline | We keep the time too. I had trusted its verdict for every Deployment |
| Refusals for a paused Deployment used up the three attempts, so it was not rolled back when it was resumed | Discovery marks it as protected while it is paused. Other refusals still count as attempts |
| A fix that overtook a rollback paged, as did an uncordon just after a repair | The first is done. The second pages only if the host still fails a minute later |
| A workload that was deleted and applied again failed in silence | It is a deploy with nothing to go back to, which pages |

My own week ran twice more after those changes. In the first, at `fc9d277`, the host's load passed 77 and thousands of
scrapes timed out. Three bad deploys then got no rollback and no page in 150 s, and a canary got no page. In the second, a few
commits later and with no scrape lost, all 19 stories were right. Lost scrapes are the likely cause, but that is not shown:
the script did not yet keep what the agent saw. It now prints `galewatch why` for a missed action.
