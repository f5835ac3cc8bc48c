# A tester's pass over holds, retention, items, the console and Kubernetes's verbs

A model-run tester who wrote none of these tried them on five real machines, with about 40 hosts and no load. Each scenario ran once or twice.
Gates had two shards, except under `init --prometheus`. Holds, filters and the console also had two workers.

| part | what was tried | found |
|---|---|---|
| Holds | By rack, regex and kind. Expiry across a killed leader, and across `backup` and `recover`. A host that leaves a held rack, an instance on a held host, a held kind dropped and added again, 13 odd bodies | [988](../bug-988-a-brief-hold-ends-a-lasting-one.md), [990](../bug-990-a-mistyped-selector-holds-nothing.md) |
| Retention, with a folder as archive | Nothing went at 53 minutes. After a deletion, all five were killed and two wiped. A fact, holds, a token, a producer's batch, an action's key and three owed undos all outlasted their entries | [989](../bug-989-last-takes-no-unit.md) |
| Items | Three units and two instances, with a killed leader and the deletion above. Each was judged and undone on its own series | Nothing |
| Shadow | A person's action, a failover, an edit, a changed actuator, a live undo of a shadow, and a recovery. `init --prometheus` on a mock with a path and a password | Nothing ran |
| Filters | 400 combinations against a plain scan of 1,526 decisions, after a recovery. `outcomes` and `why` were read by eye | Nothing |
| `doctor` | A frozen and a dead machine, no quorum, a dead actuator, and HTML in place of Prometheus | Nothing |
| Console | 32 requests under each of four tokens. 15 pages in Chromium, with markup or `__proto__` in ids, racks, labels and reasons | Nothing |
| Verbs, by calling the actuator on a real API server | Partitions, `rollout undo`, wrong hosts, an abort, six copies of one attempt at once | [985](../bug-985-a-restart-that-restarts-nothing.md), [986](../bug-986-a-live-pod-is-called-gone.md), [987](../bug-987-a-scale-down-overshoots.md) |

A first comparison of the filters differed for two targets, because the tester sent samples for them during it.

Seen and left: `scale` starts a workload that has no replicas. A `scale` whose autoscaler is then deleted settles as void.
`holds` in a service's `why` is empty when only its instance's host is held, although the kind is `held`, with the reason.
Not tried: retention on S3 or with remote write, and unlisted pods.

## Review of changed checks

These verdicts are from the diffs. The checker's counts were not run again.

| change | verdict |
|---|---|
| Checker: a hold on one kind binds no person; a new time for approvals is no lift (911); a version changed in place is no join | Rightly looser. The first is in the manual, and the others lift or add nothing |
| Checker: errors end at a sure reset (896) | Right. An unsure reset keeps the old reading |
| Checker: stand-ins (324, 622), and late bad samples (902) | Rightly looser. The first is bounded by `LATE_S`. The second needs a whole bad run, dated while the instance was listed |
| Checker: selectors and expiry | Stricter |
| Checker: an item's own series | Stricter about what is allowed, but for instances with no series, which may or may not count against an undo. **It requires 91 fewer actions, and this review did not trace them** |
| Items: tests moved out of `known_bugs` | The same assertions, and four are stricter. Seed 100 is no longer in the suite. Run once here, it agrees |
| Console | As strict or stricter. The 403 in a dialog is no longer tested, and each role's exact buttons are |
| Retention | Nothing is looser. Its new field `is_cut_short` broke `test_a_replay_can_start_late_in_the_log`, which now names the window's two ends |
