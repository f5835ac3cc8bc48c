# Bug 697: a target that leaves and returns within a round keeps its dismissal

Found by a model-run fuzzer that folded the same patches as one round, and as a round each, and compared what followed. It came with rounds.

A partition forgot a target that had left only at the next step, by seeing that the inventory lacked it. If another of that name had joined by then, it inherited
the old one's votes and dismissal. A needed action on it then waited for the review, which is 1 to 60 minutes off, or took four fifths of the replicas. It also inherited a recovery
from earlier in the round, which ended a veto although a target that returns must send a healthy run first.

**The fix.** The watch and the dismissal go at the patch, and the need's level is told afresh at the round's end.

**Test.** `tests/gate/test_rounds.py`. **Cost.** One look-up for each watched need that a patch touches.
