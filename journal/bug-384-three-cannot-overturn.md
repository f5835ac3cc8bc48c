# Bug 384: three models could dismiss a need, and could not take that back

**Found by** the model-run tester of causes and rules, on real processes.

**How it showed.** With two zones' models down, three noes dismissed a drain. The same three then said yes, and the reviews were escalated.
0.6.0, where three noes dismiss nothing, drains the host.

**Cause.** Since the fix of bug 195 a dismissal needs three zones. Overturning it still needed four fifths of the workers that are alive,
whether or not their models answer.

**Fix.** Zones that give no answer count as dead here too. If every replica of three zones says yes, none says no, and 8 s have passed since the
last of those calls began, the dismissal is overturned. The checker's rule changed to match.

**Tests.** `test_three_zones_overturn_a_dismissal_if_no_other_answers` and `tests/check/test_overturning.py`. The expected failure that the first replaces
cast no votes for the second group. On five real machines with two mock models answering 500, the drain came 68 s after the dismissal (load average about 70).

**Cost.** A review can also be won by luck if three zones all err and the other two both take over 8 s.
