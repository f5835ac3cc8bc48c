# Bug 384: three models can dismiss a need, and cannot take that back (open)

**Found by** the model-run tester of causes and rules, on real processes.

**How it showed.** With two zones' models down, three noes dismissed a drain. The same three then said yes, and the reviews were escalated.
0.6.0, where three noes dismiss nothing, drains the host.

**Cause.** Since the fix of bug 195 a dismissal needs three zones. Overturning it still needs four fifths of the workers that are alive,
whether or not their models answer.

**Not fixed.** `test_384_*` in `tests/known_bugs/test_witnesses.py` shows it.
