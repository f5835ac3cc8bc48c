# Pods and their templates

## The problem

0.5.0 told the gate on which nodes a workload ran, and one version: the template's label, or its first image's tag.
Model-run trials on a real API server found both too little. A stock Helm chart fixes that label, so none of its deploys
was seen, and nor was a new digest, a change of configuration, or an image behind a sidecar. And with no pods in the
inventory, the old pods' errors were held against the hotfix.

So each pod is now an instance with its own version. That needed three decisions. Unless a figure is given, a rival was
rejected on paper.

## What a version is called

A name must be the one that 0.5.0 gave where it can, differ between two templates, and never change: a version that is
renamed looks like a deploy, and a rollback's `to` would name nothing.

| Option | Verdict |
|---|---|
| Always add a digest | Every service would be renamed at the upgrade, and `v42` is what people and their hooks say. |
| The oldest ReplicaSet with a name keeps it plain | It needs no memory, but that ReplicaSet is pruned after ten releases, and the next oldest is then renamed. At the upgrade, the running template of a Helm chart is not the oldest either. |
| Write the name on the ReplicaSet | Discovery would need the right to write, also in shadow mode. |
| Use the controller's `pod-template-hash` | A restart changes it, and under `Recreate` it does not exist until the old pods have gone. |
| **Record in the inventory which digest owns each plain name** | Chosen. One entry for a Helm chart, and one for each kept revision of a workload that changes its tag. |

The record is in the log with the version, so it is fenced and survives a failover like the rest. The digest leaves out
`restartedAt`, the hash label and the template's `creationTimestamp`.

My first plan had the actuator find a plain name by walking back through the revisions. But a revision that nobody saw,
between the good one and the bad, has the same plain name, and would have been restored. So the record goes with the
attempt. `test_templates_that_share_a_name_are_told_apart` stages that.

The price is two more watches, of ReplicaSets and ControllerRevisions, and so one more right. A pod's own spec cannot
stand in for its template, since admission webhooks change it.

## What progress is

A rollout's 15 minutes run from its latest progress. The Deployment's `Progressing` condition is the obvious source, but
it moves whenever a pod is added or becomes ready, so an autoscaler or a crash loop would keep the window open. A
StatefulSet has no such condition.

Counting ready pods on the new version fails the same way, and their share of `replicas` moves by rounding when a paused
rollout is scaled. What only a rollout does is to move two counts apart: more ready on the new version, and fewer on the
others. Both are measured from the last progress or the last change of `replicas`. That rule serves both kinds.

I first started a new follower's counts from the logged pods, so that progress during a failover would be seen. But such
progress has no date. After an hour's outage, or when a source is first set, it would have reopened the window of an old
deploy. It now counts for nothing, which costs the window at most the length of the failover.

## What a pod's change costs

0.5.0 rebuilt the service, compared whole inventories, and logged the service whole. With named pods that would have
grown. Now the source notes which ids an event touched, the follower compares only those, and the patch names one
instance. A list still compares everything, since the guard must see what it lacks.

`benchmarks/discovery.py --beside`, one run of each build against the same API server, on 32 cores at a load of 27 to 49.
There were 5,000 nodes, ten ReplicaSets to a Deployment, and 100 moves a second.

| | 1,000 × 100 pods, 0.5.0 | now | 1 × 10,000 pods, 0.5.0 | now |
|---|---|---|---|---|
| JSON in a patch | 55 kB | 1.8 kB | 342 kB | 1.2 kB |
| The follower's share of a core | 18% | 13% | 50% | 13% |
| From a pod to the log, p99 | 0.19 s | 0.13 s | 0.46 s | 0.13 s |
| CPU for the first inventory | 5.4 s | 6.0 s | 1.8 s | 2.2 s |
| Time to it | 21 s | 17 s | 4.0 s | 4.4 s |
| Memory | 223 MB | 236 MB | 134 MB | 134 MB |
| A change while the follower is killed | 17 s | 20 s | 5.1 s | 4.9 s |

The first inventory is one patch, however large. Between the parts of a split one, the rule on the last instance would
judge hosts whose services had not arrived.

## Successors

0.5.0 made a leaving pod and a joining one wait for each other, so that a failure could pass on within one patch. I deleted
both waits, and rewrote the test that needed them. A model-run review showed that to be a loss: a deploy whose pods are
replaced as soon as they fail was no longer rolled back. So one wait is back, in the instances' own terms. A pod that ends
on the present version stays as not ready while its workload is short of pods. A joiner never waits, and `gone` is not used.

## An unreadable source, and a guard that forgets

A follower that hangs cannot say so. So it logs every 10 s that it has read the source, and the gate takes a minute of
silence as the fault. [Finding the fleet](discovery.md) had rejected a lease in the log for its cost, but that was one
every second or two. The record also carries the guard's memory of how large the fleet was, and goes before any patch that
shrinks it. Passing that between the five processes would have been lost when all of them restart.

The guard took a failover during a scale-in or a `Recreate` for a partial list, and would have paged. A workload's own
`replicas` now vouch for its pods.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

A tag that is pushed again becomes a version such as `latest@0ddba11000`. Nodes may report different digests for one image, so a pushed tag is noticed only after a restart, or once no pod has the first images. A sidecar's image counts too. A push that replaces every pod while discovery is down goes unseen.

A pod that ends on the present version stays listed, as not ready, for up to 20 s. That lets its failure pass to its successor.
