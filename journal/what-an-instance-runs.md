# Judging a deploy by the instances that run it

## The problem

0.5.0 knew a service's hosts and one version. Against a real Kubernetes it rolled back a hotfix for the errors of the old pods that were
left, went back to a version that had never started, and took 2 failing pods of 12 for a majority. Argo Rollouts has none of these
faults, because it judges a revision by that revision's pods. The gate now does the same. The rules are in [the manual](../docs/rollbacks.md).

## The fold cannot know what a rollback restored

No news flows from the arbiter to the evidence. Yet a pod that was firing before a rollback stays on the bad version, and must not make the
restored one "no better" at the next deploy.

| option | why not, or why |
|---|---|
| Tell the fold of each rollback | Every replica's fold would need it at the same position, and a shard could no longer run ahead. Not built. |
| Store a version on each pod's row | It has the same gap: at a rollback nobody rewrites the rows. Not built. |
| Let the fold say *how late* the version may have come | Built. |

A named pod's version is whatever the service ran when the pod began to fire. So the kernel needs one rule: a reset spares a named pod that is
firing. Leaving out the pods that fired first can only lower the failing share. So "was it failing?" is monotone in the time at which the version
came, and one number answers it for every rollback that the arbiter may know of: `Failure.came_by`, and `Symptoms.came_by` for a redeploy.

What is left: if a rolled-back version is deployed again while its first pods are still firing, those do not count, though they run it.
That errs towards a page.

## "Two at least, unless it has only one"

"It" could be the version or the service. More than half of two or more is two anyway, so under the first reading the words would say
nothing. It is the service. A lone failing canary is therefore paged for, and not rolled back.

## Whether a version served

Healthy samples run no Python, so nobody hears a version's first one. The question is put to the series when the next version comes, or when
an instance is about to leave with the answer. A late notice hid the gap, since by then the series' four samples were all the next version's.
So the kernel keeps the first `ts` after each deploy.

## Counting

A target with over 16 series keeps its counts, and rereads only the series that changed. The counts are a cache, and never stored, so there is
nothing to upgrade and nothing that a restore could get wrong. `benchmarks/scale/wide_service.py`, in CPU-seconds, one run each on a shared host:

| | 1,000 pods, kept | recounted | 10,000 pods, kept | recounted |
|---|---|---|---|---|
| All fail, over 100 steps | 0.08 | 0.91 | 0.70 | 8.08 |
| A fix is deployed | 0.02 | 0.03 | 0.20 | 0.34 |
| 500 are replaced, each by a patch | 0.31 | 4.17 | 0.60 | 44.36 |

While a wide version is failing, each step that reads it still takes the dates of all its failing instances. That is 9.5 ms at 40,000 pods.

## What trials found

All were model-run: a checker that shares no code with the gate, a real control plane with a real Prometheus, and input meant to stall.

| finding | outcome |
|---|---|
| One failing pod that happened to leave last made its version a failing one | It is judged against the whole service, and not once a rollback has brought the version back |
| A version that had been rolled back, and was announced again, counted as having served | It must serve anew |
| All pods of a served version crashed, and the fix was rolled back to it. With no fix, nobody was paged | Passed over after 30 s unready, and paged for after 60 |
| Pods that were evicted before their third bad sample never fired | A page, after six in a row |
| A restart of Prometheus every 70 s kept a failing canary from ever reaching 60 s | Unknown instances no longer break the stretch |
| A StatefulSet's fix was rolled back, because a recording rule went on averaging the errors of the old pod of the same name | Such samples count only after five minutes, and page meanwhile |
| 100 notices that alternated between two versions, on 10,000 hosts, took 11.0 s | 0.14 s. A wide service is surveyed three times in 10 s at most |
| 160,000 notices of the current version took 20.8 s | 4.5 s. A service on which nothing fires is neither surveyed nor read |
| One deploy each of 50 healthy services on 10,000 hosts took the gate 5.0 s | 0.46 s. It takes no census where nothing fires. A replica still does, in 3.9 s |

## Built, and taken out

**A version whose only samples were bad, but too few to fire, was passed over.** A trial had rolled back to such a version. But a cold start
looks the same, and the reference rules count that version as good. The checker showed the difference within 13 random policies.

**A successor that is listed up to 20 s later inherited a failure.** Kubernetes lists a pod's replacement after the pod has gone. It worked, on a
real control plane too, at the price of stored vacancies. Discovery now keeps the ended pod listed until its successor is, which needs no state in the gate.
