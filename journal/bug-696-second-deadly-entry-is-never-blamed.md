# Bug 696: a second entry that crashes the gates is never set aside

Found by a model-run test of rounds on real processes. A planted fault crashed the gate on one action's result, and its executor sent that result again.
The first was set aside. All five gates then crashed on the second, 14 times each in all, until the test gave up. The cause is older than rounds.

**The cause.** A gate notes in a file which entries it has read, and after a crash folds those one at a time. After folding a suspect by itself, it put back the *old* suspects.
The entry that had been set aside was still the suspect, so each process folded it, lost the note of what it had read, and died on the next one with nothing learnt.
Nor was a read noted if it ended before the suspects. With rounds that matters too, since the blame moves back from a tick to one of its records.

**The fix.** The note always holds what has been read and not yet folded, except while a suspect is being folded.

**Test.** `tests/gate/server/test_suspects.py`. The crashing cluster also went on to set the second entry aside, once its gates started with the fix.

**Cost.** One unsynced write of 24 bytes for each read while a gate replays up to a suspect.
