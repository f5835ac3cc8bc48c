# At most once on Kubernetes

## The problem

The executor needs two things from a target: "what became of attempt N?", and "refuse it from now on". The API server
offers neither. It has one tool, a write that is conditional on an object's `resourceVersion`. A 409 from it does not
say whether an earlier write of ours landed, because status updates change the version too.

## Where the record of an attempt lives

| Option | Verdict |
|---|---|
| Nowhere: cordoning is idempotent, so send it again | Rejected on paper. A late cordon can follow an uncordon, and a second rollback can follow a person's fix. |
| A Lease or ConfigMap for each target | Rejected on paper. The record and the change are two writes, and an executor can pause between them. |
| An annotation on the target, in the same write | The plan at the start. It fails for Deployments: see below. |
| **A label on the target, in the same write** | Chosen. |

The Deployment controller copies annotations to each ReplicaSet, and `kubectl rollout undo` copies the old revision's
back. So a person who undoes our rollback also erases the record that it ran. The next settle would find no mark, call
the attempt void, and let a second attempt roll back over that person's change. Against Kubernetes 1.34,
`test_a_rollback_that_a_person_undoes_is_overruled_and_is_not_repeated` shows the annotation vanish and the label stay.
The price is 63 characters, so the label holds a hash of the action's id.

The same write gives `void` its force. Settling writes a mark, which changes the version, which fails the paused
executor's write. When that executor reads again, the mark refuses it. Three tests freeze a writer between its read and
its write, one for each order of the race.

## Whose cordon is it?

An annotation of our own is not enough: a person can uncordon and cordon again, and the annotation stays. The server's
`managedFields` names whoever last set `spec.unschedulable`, so the first version used only that.

That guess failed on the first run against a real server: Galewatch refused to lift its own cordon. The test's node had
been created with nothing but a name, so it had no `managedFields`, and the server does not start tracking such an
object on an update. Now a cordon is ours only if our annotation is there *and* no other manager owns the field.

One case remains. Cordoning a cordoned node writes nothing, so no method can see it. Holds exist for that.

## Who finishes a drain?

A drain can outlive the machine that began it. So `execute` only cordons, and `settle`, which any machine may repeat,
does the evictions. Evictions cannot carry the fence, so their order does the job: list the pods, then check that the
node's mark still stands, then evict by UID. An executor that wakes late can only evict pods that the drain had to remove.

## Connections in 0.4.0

The official Python client was not tried: the actuator needs five calls, none of which may be retried behind its back.
It shares the webhook's caller, which opens a new connection for every call. On a kept-alive connection, a target that
died a moment ago looks like a lost answer, and a target that cannot settle then pages a person. On a new connection it
is a refused connect, which proves that nothing was sent. The cost is a handshake for each call; it was not measured.

# Doing no harm (0.5.0)

Model-run trials of 0.4.0 found that at-most-once held, and that the actions themselves did harm: a pod evicted 58
times in 61 s, `emptyDir` data lost, a drain that no command could end, and a rollback wedged by our own quota.
Everything below ran against Kubernetes 1.34, unless it says "on paper".

## The client library

Our own kubeconfig reader ignored `as:`, `tls-server-name` and `proxy-url`, and refused plugins. kubernetes_asyncio 37.3
replaces it. Importing it takes 1.5 s, and the process then holds 76 MB, so only a cluster that uses it imports it. We
use its loader and its transport, and not its models, which drop unknown fields that a PUT would then erase.

The library did not make `kubeconfig.py` go away. Reading its source showed these gaps, which that file closes:

| The library | So we |
|---|---|
| Ignores `as:`, and keeps one value for each header name | Add the headers to its aiohttp session, which keeps several groups |
| Calls `http://localhost` if `server` is missing | Check the field first |
| Sends a token file's final newline | Strip it |
| Looks for `./plugin` in the working directory | Resolve it beside the kubeconfig, as kubectl does |
| Remembers temporary certificate files for ever, even deleted ones | Clear them after a failed login |
| Never reloads a token | Log in again each minute, and after a 401 |

It also keeps connections alive, and aiohttp sends a PUT again when one drops. That breaks two of 0.4.0's rules. A
failed connect no longer proves that nothing was sent, so `unsent` now means "no write was even begun". And a conflict
can come from our own first copy, so `execute` takes its own mark for success, where 0.4.0 answered "refused". PATCH is
not resent, but needs a right that the released `rbac.yaml` does not grant. The rewrite needs no new right at all.

## One list of pods, on five machines

| Option | Verdict |
|---|---|
| List at every step (0.4.0) | Evicts a pod that tolerates the cordon for ever. |
| Keep the list in the executor | On paper: the next machine makes a second list. |
| Spare pods created after the cordon | On paper: compares clocks at one second's resolution, and a pod may be created long before it is bound. |
| Store the list with the cordon | On paper: it would be read before the cordon, and miss a pod bound in between. |
| **Store the UIDs on the node at the first step after the cordon** | Chosen. One more write, and 37 bytes a pod. A drain that 0.4.0 began has no list, and simply gets one. |

The check for `emptyDir` and unmanaged pods runs before the cordon, which is earlier than kubectl's, so that a refusal
leaves nothing to undo. It runs again when the list is made, and at the end.

## An abort that binds every machine

An abort ends the mark, and nothing is evicted except under a running mark. 0.4.0 checked once and then sent all
evictions together. Now they go one at a time, each after a read of the node, which doubles the calls. A read that took
over 3 s licenses nothing, because the process may have been frozen during it.

That leaves one eviction that is already on its way. Closing the gap needs a precondition on the pod's version, and an
abort that writes to every pod. We did not want the right to modify all pods in the cluster for that.

## A rollback under our own throttle

With the quota at the current count, a Deployment of up to three replicas can neither start a pod nor stop one.

| Option | Verdict |
|---|---|
| Leave slack in every throttle | On paper: the surging tenant takes it at once. |
| Switch the Deployment to `maxUnavailable: 1` | On paper: an outage for one replica, and it edits the owner's strategy. |
| Lift the throttle during the rollback | On paper: the whole surge gets in. |
| **Raise the limit by the pods that the restored ReplicaSet lacks** | Chosen. It is recomputed at each step, so stolen room and two rollbacks at once need no bookkeeping. |

A related trap: `ProgressDeadlineExceeded` from the bad deploy stays in the status after the rollback, until there is
progress. The test confirms it. So only a stall dated after our edit fails the rollback.

## Skipped revisions, and GitOps

Kubernetes keeps no record of whether an old revision was healthy, so the actuator cannot judge one. The gate can, and
the attempt names the versions that it saw fail. Any other revision in between refuses the rollback. They do not go in
`params`, which webhooks and rules already read.

A controller that puts the bad version back looks exactly like a new bad deploy. A label remembers the last rollback's
two versions, and the same rollback asked again is overruled once, which casts a veto. Overruling it for ever would
leave a person no way to ask for it.

## The untracked node, again

On a node with no `managedFields`, 0.4.0 could not see a person's uncordon and cordon. The server does begin tracking if
an update supplies one entry, so the cordon now supplies it. A taint of our own in place of the cordon would show every
later `kubectl cordon`, but `kubectl uncordon` would then not overrule us, so it was rejected on paper.

## What it writes

The manual leaves these details out. They describe 0.10.0.

Each change carries the label `galewatch.io/attempt`, whose value is `v1.FENCE.ATTEMPT.HASH.STATE`. It tells any machine what became of the attempt, and shuts out earlier ones.

| Under `galewatch.io/` | On | They hold |
|---|---|---|
| `action`, `note` | Any target | The latest action, with its state and note |
| `written-on`, `written-by` | Any target | Which object the labels were written on, and by which Galewatch. A copy's labels are ignored, as are those that an object brings along from another Galewatch |
| `scaled-HASH` | Workload or autoscaler | The counts before and after the last `scale` of each kind and item, leaving out scales in the other direction, or `undone` |
| `scaled-over` | Workload or autoscaler | That someone else set the count before a `scale` |
| `pinned-attempt`, `pinned-to` | Workload | The last `scale` that went to an autoscaler, and that autoscaler's UID |
| `tainted-by`, `evicting`, `turn`, `taints-of` | Node | The drain, its pods, its place among concurrent drains, and who managed the taints before it |
| `last-rollback`, `restarting`, `began-on`, `evicting`, `evicting-turn`, `evicting-since`, `evicted` | Workload | The latest rollback, a running restart, the template that a running action found, the pods being evicted, and a `delete_pod`'s turn and wait |
| `sizes`, `counted`, `throttled-at`, `raised-to` | Quota | Each workload's size, and the limit before and during a loan |
| `loans`, `lent-to`, `open-to` | Quota | Each workload's loans, who may use them, and the limit for other pods |
| `woken` | A throttled workload | When its controller was last woken |

## Finer rules

The manual leaves these details out. They describe 0.10.0.

The taint that a drain adds after a refused eviction is `node.kubernetes.io/unschedulable=galewatch:PreferNoSchedule`. Some operators, such as KubeVirt, deny an eviction and move the pod themselves. So Galewatch asks to evict an operator's last pod if a dry run is denied. If the denial ends between the two requests, the pod goes.
Evictions go one at a time, so a hanging admission webhook slows a drain to six pods a minute, and makes each check older by the time its eviction takes effect.

If the pod changes in that moment, Kubernetes refuses the eviction but has already charged its disruption budget. It gives that back after two minutes, and the action then goes on.

A rollback takes a Secret that it may not read to be there if the workload's present template names it too.

Under a throttle, a workload that gains no pod from three loans gets the next after 2 minutes, then 4, and so on.

An undo of a `scale` never goes past the count that its action found, other scales aside. If a bound cuts one undo short, the opposite undo takes that much less.
If 0.8.0 made the scale and another action followed it, the undo fails if someone has set the count since, or if `max` may have cut the scale short.

`delete_pod` refuses a person's request for a pod that does not exist. A StatefulSet's pod that was created after the decision stays, and the action is done. One that may be younger than the last bad sample stays too, and the action fails. The agent decides again if that pod sends bad samples of its own.

A waiting `delete_pod` holds up its service's other actions. So for a last ready pod it waits two minutes at most, and fails at once if the workload has no other replica, or all the others are *broken*: unready, and no longer starting.
It also fails if its eviction is refused while another pod is broken, or after a deploy, whose rollback it would hold up.
