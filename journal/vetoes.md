# When a veto ends

## The problem

A person undoes or cancels an action whose symptom is still there. The agent must not take it again at once, and must not be
barred from that target for ever. So the veto lasted "until the symptom has cleared", and *cleared* meant that the action's premise
was false: too few of its series were firing.

For a host that is one series, and the rule is sound. For a service it is a share, and a share has a denominator that people edit.
Three model-run audits in a row ran a cancelled rollback on a real cluster, each after I had fixed the last one's story.

| a service had 2 failing of 3, and an edit made it 2 of 6 | fixed by |
|---|---|
| The next instance to *start* failing ended the veto, since the premise was found false then | Only a recovery may end it (rules version 3) |
| An added instance failed and cleared, which is a recovery | Version 4 |
| The cancellation came after the edit, so the veto was over as it was cast | Version 4 |

The checker had the same rule, so no chaos run could show any of them. The probe that I had passed over was the control: with no
edit at all, one flapping instance took 2 of 3 to 1 and back, and the cancelled rollback ran. That was "as documented", and no
person who had just pressed cancel would have agreed. The edits were not the fault. The share was.

## Options

| option | |
|---|---|
| Record the instances that were failing at the decision, and wait until too few of them are | My plan, and not built. It needs a list on every action as well as every veto, a rule for those that retire, and another for renamed conditions. The flap remains |
| Remember the smallest count that any inventory has asked for | Not built. Replace two failing instances of four, and one blip ends it |
| End it only at the sample that takes the premise from true to false | Not built. An edit that makes the premise false then leaves the veto standing until the *next* incident, which it blocks |
| **A rollback's veto is of one deploy. Any other ends when no series shows the symptom** | Kept |

The kept rule counts no share and needs no history: one position on the veto, and a question about the present cells. When an edit changes
what a contested action rests on, all of its clear series become unknown. So nothing new can pass for a recovery, and the next healthy
run is an event that can end the veto.

`tests/gate/orders/test_vetoes.py` tells random stories of edits, silence and evidence around one cancellation, and judges them only by what was sent.

| 3,000 stories | rules version 3 | version 4 |
|---|---|---|
| The action ran, though the instances had not all been well | 298 | 0 |

Part of the 298 is the old rule working as it was meant to. Writing the new one down also turned up two faults in the other direction,
which no audit had looked for. Cancelling the stale rollback of one deploy blocked that of the next. And after a condition was
replaced, a host that recovered made no event, so its veto blocked the next real incident.

## What I got wrong again

My first build doubted only the series that an edit *added*, and let the edit itself end a veto if nothing failing was left. A model-run review
broke that in ten minutes: keep only an instance that has never reported, or take the failing ones out and put them back. My stories had
missed both, since they began by sending zeros and shared my idea of "well". Doubting every series was less code, and gave an invariant that
can be stated: only an event ends a veto.

The same review found an older hole that had nothing to do with edits. A person's undo was *merged* into the agent's own pending one, and that
branch cast no veto, so the agent drained the host again.

## What it costs

A veto lasts longer. A service that recovers and fails again on the same deploy is not rolled back, and one instance that never
recovers keeps any other veto on its service. Both would be silent misses, so instances that fire anew under a veto page. That took four tries.

| it pages when | an audit found |
|---|---|
| Any symptom fires after the veto | 19 of 20 pages were only a new threshold, 11 at one edit |
| It fires after too few series had it, which needs a flag on the veto | A new condition starts clear, so it still paged for nothing |
| ... and a recovery made them too few | A recovery under a new condition moves no cell, so a page was **lost** |
| **It fires after the veto, and the veto is one that can outlast a recovery** | Kept. No flag. One on a single series never pages, and a new threshold pages once for each vetoed service |

Twice I made the page more exact, and the second time it erred towards silence. A needless page is the cheaper mistake.

An instance that has left the inventory stops counting. If every failing instance is retired, the others' next healthy run ends the veto, though not a rollback's.
The alternative is a veto that nothing can end.

A veto belongs to a name, so a rename would shed it. That edit is refused until the target is held, as
[the other things filed under a name](rules-version-2.md#version-3) are. A hold is coarser, but a person can see it and lift it.
