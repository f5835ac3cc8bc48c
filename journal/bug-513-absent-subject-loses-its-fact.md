# Bug 513: a host that was out of the inventory lost its look-alike, and was drained

**Found by** a model-run review of the open bugs, on real processes.

**Cause.** A subject that left was forgotten with its facts. And an edit that renamed a fact's signal passed it on only for listed subjects.

**Fix.** `evidence/facts/absent.py` keeps a leaver's facts if one of them holds, and statements that come meanwhile are folded in. An edit passes on those, and the ones that wait for a subject
to join, by the same function as a listed subject's. A listed host that is given an alias gets what was kept under it.

The first sketch put the last statement in the waiting room. That lost labels and doubts, and ended a hold after 15 minutes with no statement. So whole facts are kept, for the 30 days
in which a drained host's return pages. The name may be another machine's by then, so a returned fact that stays silent pages `outlived` when it holds back a symptom.

**Tests.** `tests/evidence/facts/test_absent_facts.py`, one of them seeded.

**Cost.** Up to 20,000 leavers of each signal in the checkpoint. A reused name starts held if its last owner left under test. Not timed.
