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
`test_a_rollback_that_a_person_undoes_has_failed_and_is_not_repeated` shows the annotation vanish and the label stay.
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

## Connections

The official Python client was not tried: the actuator needs five calls, none of which may be retried behind its back.
It shares the webhook's caller, which opens a new connection for every call. On a kept-alive connection, a target that
died a moment ago looks like a lost answer, and a target that cannot settle then pages a person. On a new connection it
is a refused connect, which proves that nothing was sent. The cost is a handshake for each call; it was not measured.
