# Bug 935: a signal with `metric` runs Python for each JSON line

**Found** by a model-run benchmark of the example runbooks: 3.3 µs a line, against 0.07. **Cause:** `Routing.copies` decoded and copied each line that a signal of another name reads.

**Fix.** The signals that read a line with no labels and no text depend only on its name. `lines.c` gets them as a table, and writes the copies.
Lines with labels or text, facts, and copies that name an unlisted pod still go through Python.

**Test.** `tests/native/test_plain_lines.py` requires that no such line is decoded, and compares the rows with the full decoder's.
