# Bug 5051: with two members dead, the newcomer's death stopped the other three

**Found by** a model-run tester of the log. The journal had it as a limit. The newcomer was killed as it got its vote, and three intact members answered 503 for as long as anybody watched.

**Cause.** A replacement went from five voters to six, and then to five. Six need four, so the three needed the newcomer, and could not even commit the next step without it.

**Fix.** If the leaver is not sound, it loses its vote first: five, four, five. Four need three, as five do, so every entry is still on three disks, and each step still changes one voter. The leader takes the first step only once the learner has caught up and three others are sound. It takes the second whatever has become of the learner, since a fifth voter that is dead costs four nothing.

A leaver that is sound still goes by way of six. Its vote may be one of the only three.

| Option | Why not |
|---|---|
| Swap the two in one entry | `n1 n2 n3` and `n4 n5 n6` would both be majorities |
| Joint consensus | It is a new kind of entry, which 0.10.0 cannot read, for the same result |
| Remove a lost member at once, and add the learner when it is ready | Four voters survive only one more death, for the whole copy, and a member that returns would be of no use |

**Beside 0.10.0.** The step with four voters has the same fields as before. A leader of 0.10.0 that inherits it promotes the learner once that answers, and finishes. If the learner has died by then, that leader stays at four voters. A replacement that 0.10.0 left at six voters is finished as it always was.

**What is left.** For one round trip there are four voters. If a third member dies just then while the leaver comes back, the log waits for one of the dead. Any order of single steps has such a moment, and this one needs three members down in turn.

**Tests.** `tests/log/test_newcomers.py` and the simulator's scope `succession` kill the newcomer at each step.

**Cost.** None: there are as many entries as before.
