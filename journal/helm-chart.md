# The Helm chart, and workers that add themselves

A model-run review as an SRE found no image, chart or dashboard. Three things stood between the product and a chart. A person
had to run `machine add` with the signing key for each worker. A bundle is a tree that must be writable, and a Secret is flat and
read-only. And `/v1/status` answers 200 when a machine is not ready, while a probe reads only the code.

## How a worker gets its key and its place

These were weighed on paper. Only the last was built.

| option | why not, or its cost |
|---|---|
| An init container runs `machine add` | Every worker holds `ca.key` and a token that can operate |
| A Helm hook adds and removes them | `kubectl scale` and an autoscaler run no hook |
| `init` lists the most workers that there will be | The absent ones are silent for ever, so `doctor` always fails |
| One wildcard certificate, and each worker logs its own `Enlist` | Workers share a key. A bundle could already write any record, so nobody gains a right |

The log and the gate have no new rule. A worker's name gives its address and zone, so no folder lists it. It leaves on every
SIGTERM, since it cannot tell a restart from a scale-down. That moves its groups twice in a restart. It checks each second that it
is still listed, because its predecessor's leave may commit after it has started.

A worker that is killed and never returns stays listed. Members could remove it after a while, but that would also hide a worker that
cannot start, so a person does it.

## Smaller choices

- The operator keeps DIR. A Job that ran `init` would save two commands, but would leave the signing key in Kubernetes.
- A machine listens at its own name, and DNS lags behind a new pod. Exiting would put it in a growing back-off, so it waits.
- The first plan gave workers an `emptyDir`. Galewatch refuses by default to drain a node with such a pod, so it would have blocked its own drains.
- The chart links to `examples/kubernetes/rbac.yaml`, so that there is one list of rights. Helm prints a warning about the link.

## The test

The real StatefulSet controller, disruption controller and scheduler make and place the pods. Each runs in a private mount namespace,
so its paths and names are used unchanged. At first the test bound claims while the scheduler ran, and one pod stayed pending.
It now binds them first. On loopback a stale address can still be bound, so that wait is tested with a mock. The file takes 100 s on four cores.

A whole key rotation with two workers, and a member's restart on an empty data volume, passed once on the same rig. They take three minutes, so the suite leaves them out.
