# Testing the divided gate

A model-run tester, which wrote none of the code, tried to break deciders, the commons, shards on other machines, joined entries, runs of patches and the streamed founding.
It had 50 minutes and four cores of a host whose load average was 60 to 190. So these runs say much about right answers, and little about speed.

No run showed a wrong action, a repeated one, lost data, or two gates that disagreed. Four things were mended, and two of them lay outside the gate's redesign.

## What was mended

### 3300: actions that blocked each other were all cancelled

The commons judged all of an exchange's claims before any action was cancelled. So if a patch or an edit left seven pending drains in a pool that allows three, all seven were cancelled. One by one, three go ahead.

| Option | Verdict |
|---|---|
| Cancel one blocked claim in each exchange, and ask the rest again | Not built. A budget that is over by a thousand would take a thousand exchanges. |
| Free a blocked claim's places in the commons, as a grant takes them | Not built. Only the decider knows what a cancellation frees, and a guess that is too high clears a claim wrongly. |
| Send the share that would be left with every claim | Not built. Every claim would pay for a rare case. |
| Judge the blocked claims again as if the earlier ones' targets counted for nothing | Chosen. |

A claim that is blocked even then is blocked. Any other is *deferred* to the round's next exchange, which has the true shares. The supposition never clears a claim, and an exchange with no blocked claim does no more work than before. No stored log's transcript changed.

### 3301: an outcome did not wait for a sender that was catching up

In one overloaded run, 28 outcomes were not what the record's samples showed, and those that were read were `unknown`. The likely cause was that the samples came late, so that their series were *behind* when the settling time ended. A test in one process showed that this does give `unknown`, which halts a ladder and pages.

The manual said that the outcome waits, but the gate had never done so, and the checker allows either. A status now says whether its unknown series may resume. The wait ends after `unknown_after_s`, so no page can be lost to it, and the page for a series that never resumes comes at most that much later.

### 3302: a few 429s starved an actuator

The test's webhook answered 429 to a random twentieth of its calls, however slowly they came. Each one cut [the actuator's queue](../one-queue-for-each-actuator.md) by 15%, and the rate took dozens of calls to grow back.
After three minutes the cluster made one to three calls a second. Actions started up to 38 s after their decisions, and those that answered 202 were not polled for a minute. 0.9.0 has no queue, and retries each by itself.

A 429 with no `Retry-After` now cuts the rate only when more than one call in ten gets one, or more than four in a row. This table is from the queue alone, with a backlog that never ends:

| Actuator | Before | After |
|---|---|---|
| 429 to 1% at random: starts in 60 s, over six seeds | 477 to 1,318 | 30,322 to 41,932 |
| 429 to 5% at random | 94 to 223 | 4,765 to 8,792 |
| 429 to 8% at random | 76 to 207 | 882 to 3,058 |
| A limit of 3 calls a second: starts, as a share of the limit | 0.92 | 0.85 |
| A limit of 10 | 0.90 | 0.90 |
| A limit of 100 | 0.87 | 0.89 |

The cost is more refused calls at a true limit. On five machines behind a limit of 10 a second, 500 drains still ran within 60 s, with 548 `execute` and 57 `settle` calls in place of 514 and 14.
Restoring the whole tolerance after each cut was also tried, and took a limit of 3 down to 0.76. An actuator that refuses over a tenth of its calls at any rate is still taken to be limited.

### 3303: the overview listed every action in force in one step

Metrics, `status`, discovery, the executors' tending and the list of machines all asked for the whole overview. The history now notes which targets have changed, and works out their rows when somebody asks, a thousand at a time. Discovery asks only about the subjects that are missing.

| With 100,000 actions in force, in CPU time at a load average of 86 | Before | After |
|---|---|---|
| Metrics, machines, the doctor | 240 ms | 0.2 ms |
| `status`, with 100 rows | 240 ms | 20 ms |
| Tending, for Kubernetes only | 240 ms | 26 to 40 ms |
| The first question after all have changed | 240 ms | 750 ms, in steps of 8 ms |

Tending still gets every real action in force, and each overview still has every unfinished action.

## What held

| Tried on real processes | Result |
|---|---|
| `galewatch chaos` on eight machines, with three shards and three deciders, orders, a runbook and retractions. A commons, a gateway and machines were killed, and a decider and the leader's log were paused | Every promise of safety held. Two of 83 needs were not met within 15 s, just after an election, while one gate was paused and another restarted on a starved host. |
| Five members with four different layouts, whose deciders, commons and shards were killed, killed repeatedly or paused, alone or on two members at once. Orders, holds, approvals and ladders went on | After 3302, all 395 needs were decided within 1.0 s, and 1,509 actions were checked. |
| The same on eight machines, with an archive, two storms, a change of layout, and shards killed on machines that hold no log | No wrong action. It was far past what four cores can do, and 33 decisions took over 15 s. It showed 3301. |
| An upgrade from 0.9.0 a zone at a time under load, with edits and regrouping, to three deciders. A backup with joined entries was then recovered | All 206 needs were met within 3.3 s. The recovered log and decisions matched. |
| An upgrade of the members first, with shards, while two other machines stayed on 0.9.0 for 20 s | Every promise held, and the slowest of 22 needs took 7.6 s. The benchmark objected to 20 s with no decision, but at a fiftieth of its scale no need was waiting that long. |
| An upgrade with a running action, a full budget and standing pages | The action ended once, a waiting need went ahead when room came, and the pages were resolved when their causes went. |
| `per: site`, `per: {label: NAME}` and a site, while 0.9.0 shared the log | Before the hand-over, old gateways refuse them with 400 and upgraded ones answer 503, so none reaches the log. After it they take effect. Two old members went on holding the log, one of them through a restart, and kept a majority when an upgraded member died. |
| A streamed founding of 65,000 hosts and services. The first machine, a commons and a shard were killed in mid-stream, and then a gateway and a decider | The founding finished, and nothing was missing. |
| 40 producers sent 7,246 accepted patches to twelve services through all gateways, with refused and repeated ones among them, while a shard, a decider and the leader were killed | Each repeat got its first answer. All machines had the inventory that the answers' positions imply, and so did a recovered backup. `keep` then left each service exactly one ready host. |
| Twenty reproductions of earlier bugs in budgets, brakes, holds, retractions and pages, with three deciders | Eighteen passed. One passed once it declared budgets in place of the new implied caps, and one could not start its Kubernetes workload on the crowded host. |

## Wrong guesses

- Hosts that report by remote write seemed never to be drained. The test's policy declared no `scrape_interval_s`, so its scrapes counted once a minute, as the manual says.
- Patches after a refused one got `gap`. A refused patch does not use up its number, which the manual now says.
- Six actions' outcomes differed in a recovered backup. All six had finished about a minute before it, so they were probably judged after it was taken.

## Still open

Of nine random policies with ladders, items and backlogs, two had a need for an item that was not decided once its blocker had gone: `python -m tests.check.rehearsed 5 5 backlogs ladders items`, and seed 11. The gate from before the redesign misses a need on the same targets. It may be 3249, in which a blocked item keeps the turn, but that was not confirmed.

In mid-upgrade the command line may reach an old gateway, whose refusal of a new policy does not say that the machine is old.

## Not tried

Retention with joined entries, relays under a heavy log, deciders on a machine that holds no log, and a large founding by a mixture of releases.
