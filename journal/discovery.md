# Finding the fleet

A hand-kept file cannot follow a fleet that changes a hundred times a second. Only the design below was built and
measured. The rivals were rejected on paper.

## Who follows

| Option | Why not |
|---|---|
| All five follow, and repeats cancel out | Patches replace whole services, so a watch that lags would undo a newer one. It is also five lists of every pod. |
| The log's leader follows | Every election would cost a list. A leader that cannot reach the API server would never give way. |
| A task in the executor or the gateway | A list of 100,000 pods is 4 CPU s, on the loop that carries stops or acknowledgements. |
| A lease that is renewed in the log | A record every second or two, each of which wakes every gateway's settings. |

So it is a process of its own, which the supervisor starts only while the setting exists. A machine takes its turn with
one record, `Follow`, which names the session that it replaces. Each patch names its session, and the gate refuses any
but the latest. Safety then needs no clock: a turn reads the inventory and lists the source only after its own record,
so the inventory never goes back. Liveness is gossip between the five processes, which passes on the age of the last
word from the follower. Without the hearsay, two machines that cannot reach each other would depose each other faster
than a large list can finish.

Standbys hold no cache. That keeps them at 63 MB against the follower's 224, and the price is the takeover: 4.4 s with
4,000 pods, and 17.6 s with 100,000. Deploys in that gap lose nothing but time, since their date is not the follower's.

## Dating a deploy

The obvious record is the new ReplicaSet's creation time. But a version that is deployed again reuses its old
ReplicaSet, and that is exactly what follows a rollback. The Deployment's `managedFields` say who last set the image or
the version label, and when. That one entry gives the date, and tells the actuator's rollback from a person's deploy.
ReplicaSets need not be watched at all, because a pod's Deployment is its owner's name less `pod-template-hash`.

The entry has whole seconds, and moves if the same manager edits something else. So it is used only when the version
differs from the inventory's. The inventory is thus the cursor: the notice goes first, and the patch after it. A follower
that dies in between leaves the next one to send the notice again, which the gate takes as a repeat.

What is lost: of two versions deployed while nobody follows, the first is never seen.

## Successors

The gate passes a failure on only within one patch, and Kubernetes never deletes and binds at one moment. Holding every
removal for a fixed time would have hidden real scale-ins from the last-host rule. `spec.replicas` tells the cases
apart: with too few pods a leaver waits, with too many a joiner does, and with the right number nobody does. It needs no
memory but the inventory, so it works across a takeover. The cost is that a surge pod's samples are unmatched for up to 20 s.

At first the last-host rule also counted a leaver while it waited, so the last real host could be drained. Not waiting
when few hosts are left was rejected on paper: discovery does not know which hosts are drained or silent, so no number
is safe, and small services would lose the pairing. Pairing across patches would have put a timer and more state into
the evidence fold and the checker. Instead the leaver stays listed and is named in the service's `gone`, which only the
last-host rule reads. The guard had the same hole for longer: it restored a service's old hosts in place of the listed
ones, so a drain of its one real host looked harmless. It now keeps the listed hosts and marks the rest.

The whole-cluster test lets one bad pod at a time fire and die, so only inheritance can make a majority. I planted
`WAIT_S = 0` to check that, and **the test still passed**. It had two holes. It went on killing pods while the service
shrank, so that one failing instance could be a majority. And its stand-in scheduler bound pods within 0.3 s, so that a
deletion and a binding could fall into one 0.1 s batch: with only the first hole closed, the rollback was still decided.
With both closed, the planted bug gets no rollback. Treating the actuator's rollback as a deploy fails the test too.

## Tenants that are not namespaces

With `tenant=`, a throttle of tenant `acme` would have put a quota on any namespace called `acme`. Throttling all of a
tenant's namespaces would need one action to mark many objects, and the actuator's at-most-once rests on marking one. So
the pair of settings is refused, in the gate, where two orders cannot race. Comparing settings is not enough: the
tenants outlive `settings unset inventory`, and the guard holds them back when `tenant=` is dropped. So each carries a mark.

## Lists that lack things

A watch announces each deletion, but a list can only lack things, so only lists are doubted. Waiting for successors
would have opened a hole here: an empty list of pods removes nothing at once, and 20 s later the removals would look like
any others. So a finding counts as a list's until those waits are over. Losses are measured from the largest size in ten
minutes, or a source that lost a fifth at each poll could empty the inventory unnoticed.

## Figures

One run of `benchmarks/discovery.py` at each size, on 32 cores at a load of 39 to 64.

| Nodes, pods | First inventory | Its CPU | Follower's memory | At 100 moves a second | Delay, median and p99 |
|---|---|---|---|---|---|
| 400, 4,000 | 2.8 s | 1.0 s | 114 MB | 10% of a core | 0.07, 0.14 s |
| 5,000, 100,000 | 13.2 s | 4.0 s | 224 MB | 13% of a core | 0.08, 0.16 s |

2,000 moves made 164 patches, because changes are gathered for 0.1 s. Each finding is a whole inventory that is compared
with the last. I kept that, since it lets every source share one follower, and 25 times the pods cost only 3 more points
of CPU. That run had 1,000 services. The comparison grows with their number, and 40,000 were not measured.
