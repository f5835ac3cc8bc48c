# Bug 5102: recorded histories that fail the checker

**Found by** a model-run audit of the journal, which ran twelve histories that had been left untraced. This bug is open.

We ran the six that failed again, with `python -m tests.check.rehearsed SEED SEED OPTIONS`.

| Seed and options | The checker says | What we saw |
|---|---|---|
| 129 `incidents retries mixed` | Nothing now | Its story may only have drifted. |
| 1 `incidents retries mixed` | `ADMISSIBLE`: an action on h1 whose condition fires on no series | Not traced. |
| 5 and 11 `backlogs ladders items` | `NEED_DECIDED` | An action on one unit does not help. The need is blocked at once by a rack's budget of one, and gets no decision for 38 to 60 s after the checker takes it to be free. That looks like 3249, in which another unit keeps the turn. We did not prove it. |
| 109 and 174 `incidents retries mixed` | `NEED_DECIDED` | Also an unblocked unit. Not traced. |

`tests/known_bugs/test_unsettled_records.py` keeps the records of seeds 1 and 5, since a seed's story shifts with every change.
