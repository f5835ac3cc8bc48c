# Bug 935: a signal with `metric` runs Python for each JSON line

Found by a model-run benchmark of the example runbooks. It is open.

`Routing.copies` decodes and copies each line whose metric a signal of another name reads. `rows_of_lines` then takes 3.3 µs a line, against 0.07 µs
(5,000 lines of one series, at a load average of 40). For lines with no labels, the copies' series could come from a table.
The expected failure is in `tests/known_bugs/test_storms.py`.
