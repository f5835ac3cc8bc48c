# Living within a model's tokens and width

Model-run tests of 0.9.0 found two ways in which a working model stops the agent (bugs 3031 and 3032). Both servers below are mocks. No real model was run for this entry.

## Tokens

**The problem.** The default budget was 2,000,000 tokens an hour for any fleet. At the benchmark's ordinary load a machine spent that in 5.5 minutes, and then abstained for the rest of the hour. Of that, 35% was output that cancelled calls had reserved, at 1,000 tokens each, where an answer took 60. The first page came when the budget was gone.

**The rule** is in `replica/models/budget.py` and `bounds.py`.

- The default is 250 tokens an hour for each live series, and at least 2,000,000. Workers already hear that count. The benchmark's 292,000 series give 73 million, against the 22 million an hour that 0.9.0 spent there.
- It is not divided among a zone's machines. A machine's share falls when another joins, and what it had already spent would then stop it for up to an hour.
- A cancelled call keeps its estimate of input, and the output of the longest of the last 16 answers. Charging nothing would let a bill pass a budget that the user set, since a provider may finish the answer.
- The forecast carries the last 10 minutes' rate 30 minutes ahead, less the minutes that leave the hour meanwhile. It makes no probing calls, which a trouble of the model otherwise does.
- The last fifth is refused to calls ahead of a slot. That refusal is not a failure, because a failure pauses every call.

On real processes, with 40,100 hosts and ten incidents a second, nine minutes brought no page, and none of the last 90 incidents was late. The server counted 905,000 tokens a machine, which is 6 million an hour against a budget of 20 million.

**The cost.** A large fleet's default bill can be far higher. A budget that a user set under 0.9.0 is in the stored setting, even one of 2,000,000, and still binds.

## A narrow server

**The problem.** A server took eight calls at once, of 2 s at the median, and queued the rest. It decided one incident a second in 3 s. After 100 more at once, every later incident was late for good. There were two causes. Five machines put 80 calls in its queue, which is 24 s of work, against a timeout of 20 s. And every need that waited called on its eight reserves, whose calls stood in line with the first two.

The server answers 3.3 calls a second, and new needs take two. So the storm's 200 calls need 150 s at best, and first come, first served leaves new needs late for most of that time even with no waste.

**The rule** is in `replica/models/queue.py`. Each machine orders its waiting calls: needs that can still be in time, then overdue ones, then extra calls. When the server is jammed it narrows its window, so that the backlog waits where that order applies. The schedule in `turns.py` is untouched. A question only says whether it is extra, and the stand-in ignores that.

The options ran in virtual time, with the real gate, replicas and bounds (`tests/models/crowd.py`). Each row builds on the last that was kept. "Late" counts the 30 new incidents from 90 to 120 s after the storm, over 3 to 8 seeds. The last column is a control that should not be narrowed: a server with no limit, whose median rises to 10 s as the storm begins.

| option | late of 30 | the control |
|---|---|---|
| 0.9.0 | 30 | The storm is decided in 44 s |
| The order, and a window that halves after four answers over 5 s | 6 to 16 | 260 s, with a median of only 6 s |
| The window is cut in proportion to the delay, and needs in time may exceed it | 3 to 24 | |
| The usual time is no longer learnt at the narrowest window | 3 to 9 | |
| A need's age outlasts its slot | 0 to 1 | Never decided |
| Rejected: restore the window if 16 answers at a narrow one stay slow | 0 to 15 | 194 s to never |
| A full window narrows only after six calls in a row over 12 s | 0 to 1 | 62 to 120 s. With no storm, 11% are late, where 0.9.0 had 2% |
| Extra calls are held only while the window is narrowed | 0 to 1 | 63 to 77 s. With no storm, as 0.9.0 |
| **Kept:** narrowed until the window is whole again, and extra calls go newest first | 0 to 1 | 55 to 83 s |

The wrong guesses:

- That slowness shows a queue. A model that has merely slowed looks the same for many answers, and narrowing starves it. What differs is that it still gives some quicker answers, so only an unbroken run of very slow ones narrows a full window. A model that is slow every time gets its window back after eight slow answers at the narrowest.
- That a machine can learn the model's usual time from calls that it makes alone. Other machines' calls are in the same queue, so it learnt the queue's time, and widened again.
- That the gate's "asked since" is a need's age. A slot that is escalated opens anew, so the whole backlog kept coming back as new.

With the rule kept, the storm's last need was decided after 211 to 281 s, and new incidents' median was back at 3 to 5 s by 270 s in seven seeds of eight. With twelve calls at once that took 77 s. With sixteen, the last took 48 s, where 0.9.0 took 36, and 13 new incidents were late, where 0.9.0 had 40.

On real processes, 0.9.0 was late for all 20 incidents that began 120 to 140 s after the storm. With the rule, none or one was, in each run.

**The cost.** New needs go first, so the end of a storm waits longer on a server that would have coped: see the control, and the figures for sixteen. The needs of the first 30 s after a storm mostly join its backlog. A server that is never jammed sees the same number of calls as before.

**Still open.** With a zone down as well, new needs are mostly in time, but about 50 needs stay undecided while the load lasts. A reserve cannot tell a dead first line from a slow one, so it waits, and the vote that it would have joined lapses. Three other orders of extra calls left 83 to 102 after four minutes, where this one left 70. The cure is for the gate to say which zones are not voting. `tests/known_bugs/test_narrow_model_and_dead_zone.py` has the scene.

## The prompt

An earlier model-run trial found that a 1.7B model drained a plainly faulty host 8 times in 20 when the prompt spoke of an empty list of suspects, and 18 times without those words. So the prompt now leaves out each empty field, its line of the legend, and `cause` if there is no suspect. That trial was not repeated on the new words. The mock's median count of tokens for a drain fell from about 360 to 280 before the storm.

## Tests

`tests/models/test_budget.py` and `test_queueing.py` run in virtual time. `test_on_a_cluster.py` shows the default budget, the forecast's page and `doctor` on real processes.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

Whatever is empty is left out of a question. The benchmark's fleet of 40,000 services has 292,000 series. A budget that a person sets never grows. `doctor` says how many minutes of tokens are left. A call that is late counts at its estimate, with all of `output_tokens_max`. A call that is cancelled counts as if its answer had been as long as the longest of the last 16.

Calls that wait on a machine go in this order:

1. Needs that have waited under 10 s.
2. Older needs, oldest first.
3. Extra calls, which renew a vote or stand in for a replica that has not answered.

If six calls in a row take over 12 s, and over twice the model's usual time, the machine makes fewer calls at once, so that the backlog waits in that order and not at the server. Until it is back at `calls_at_once`, it makes no extra call for a need that has waited under 10 s.

A vote does not count if the server has read exactly 2,048, 4,096 or 8,192 tokens, or fewer than the question has words and numbers. With another length of context, a cut of under a third goes unseen.

After a failure, the machine repeats an earlier question at least every 30 s until it is answered, so that the page can end.
