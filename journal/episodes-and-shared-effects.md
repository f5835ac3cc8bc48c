# Episodes own their steps, and shared effects have one account

**Problem.** Bugs 2042 to 2044 and 2046 had two causes. A ladder's progress was read from the present policy, and each way of ending had its own rule about paging. And only some kinds counted as sharing a host's drain.

## Episodes

| Option | Why, or why not |
|---|---|
| Refuse every edit of a ladder in mid-episode | One sick host would freeze the policy, and merges would still repeat steps. |
| Store only the first step in each trial | A step for one unit can follow a whole-host step that another unit began. It would have no first step of its own, and be dropped and repeated. |
| Store the first step and the predecessor, at the commit | Chosen. Without edits it keeps exactly the trials that were kept before. |

These were compared by reading, and only the last was built.

A refusal or a person's objection is stored, and halts the episode for good. Whether a drain is whole is read from what is in force, so a person who finishes half a drain lets the ladder go on. A failed command still admits the next step, since a dead host fails every restart.

## Shared effects

Every kind that takes a host out could have been made a full rival. But a restart that failed stays in force until it is resolved, so an ordinary ladder would have kept a healthy host drained. Such kinds hold an undo up only while they are done and their symptom lasts.
Kinds on tenants and services with no known verb stay independent, because nothing says that they share anything.

## Checks

`galewatch simulate episodes` mixes reordered ladders, stops, merges, undos, guards, items and restores. It found one bug in the first fix of 2044. Its four planted bugs are caught at seeds 4, 0, 0 and 0.
The checker's planted bugs were first sought in its random rehearsals, which gave one failure and no answer for the other in two minutes. Scripted stories catch five in under a second each.

## Cost

Five machines on one shared host, and a webhook. Each host climbs three steps with `settles_s: 2`. The time is from the first bad sample to the last step's call, in three alternating runs at loads of 19 to 32.

| Hosts | 0.8.0 | With the fix |
|---|---|---|
| 1 | 7.8, 7.7, 7.8 s | 7.8, 7.8, 7.8 s |
| 300 | 10.2, 9.6, 9.4 s | 9.8, 9.6, 9.7 s |

## When a host counts as back

The manual leaves these details out. They describe 0.10.0.

An action that took a host out, such as a reboot, holds up an undrain until its symptom has gone. A symptom that only instances show stops counting once they have all left or fallen silent, if one of them reported after that action and the drain came later. If they have left, a report from after the action's `settles_s` is also enough. If only the failing ones have left, the rest need a healthy run. Otherwise the host may never have come back, and the undo pages.
