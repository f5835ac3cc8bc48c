# Bug 190: a bad deploy of the whole fleet delays decisions (partly open)

**Found by** a model-run tester of 0.5.0.

**How it showed.** All 40,000 services got a bad deploy at the rated load, and nothing was decided for about 45 s.

**Cause.** A gate spends over a millisecond on each such service: 0.08 ms on the notice, 0.3 on the verdict, and the rest on
readings and its slot. All of it fell due at once, and the replicas then did as much again.

**What is fixed.** Verdicts and first readings are spread over log time, by allowances that are part of the gate's state
([rations](rations.md)). Replicas pass over head starts that they have no time for, and fold the notices beside the gate.

An unrelated host became faulty every 3 s. These are single runs on 32 shared cores.

| | load | unrelated drains | first rollback |
|---|---|---|---|
| Before | 11 | None of 14 within 60 s | 61 s |
| After | 33 | 19.0, 17.6, 14.5, 10.6, 8.7 and 6.4 s, and then under 4 s | 20 s |
| After | 63 | From 38 s down. Under 15 s for those that came after 24 s | 36 s |

In the run at 33 a stop, sent after 46 s, answered in 17 ms.

**What is open.**

- The first seconds are late. The 40,000 notices are one entry, and the 120,000 series that then fire are each folded in
  Python. Carrying those over would leave decisions to be taken on evidence that lacks part of the log, so it was not tried.
- Failing services are looked at 250 a second, so the last of 40,000 has its slot after 150 s. Before, all had been
  escalated after 60 s. The first escalation pages after 15 s.
- Only 25 to 45 rollbacks a second commit, and the other slots are escalated. The replicas are busy with surveys then.
  Why so few end in votes was not traced. Repeats of a survey are booked at 100 a second, which is the first suspect.

**Tests.** `tests/gate/test_storms.py` for what is fixed, and `tests/known_bugs/test_storms.py` for the second point.
