# Bug 5420: a rollback to an image that has left its registry can stop serving pods

**Open.** It is a part of bug 5016.

**Found by** a model-run reading of the manual, which admitted it.

**How it shows.** A registry's retention has deleted the old tag. The rollback's pods cannot pull it, and a rollout that stops a pod first loses as many as its strategy allows.
That is all of them under `Recreate`, or with one replica that is a StatefulSet's or has `maxSurge: 0`. The stuck rollback pages after a minute.

**Why it is open.** Take two clusters that differ only in whether the registry still has the tag. No object of the API server differs until a kubelet tries to pull, and by then the serving pod has been stopped.
So the actuator must go ahead in both or hold back in both. Holding back would refuse every rollback of a StatefulSet, and of a Deployment of four pods or more with the default strategy. That leaves bad deploys standing as a rule, to spare a rare one.

| Option | Verdict |
|---|---|
| Read the nodes' `status.images` | By default a kubelet lists only 50, so absence shows nothing. Presence shows nothing for another node, or under `imagePullPolicy: Always`. |
| Ask the registry | This is the input that would settle it. It needs the pull secrets, which the agent may not read, or a node's own cloud identity, and a route to the registry. |
| Pull with a pod of its own | It needs the right to create pods. |
| Put the bad version back when the pull fails | It would shorten the outage, and not prevent it. It was not built. |

These were reasoned about, and none was tried.

**Test.** `test_5420_*` in `tests/known_bugs/test_unknown_outside.py` is expected to fail. Its control has `maxUnavailable: 0`, which loses no pod.
