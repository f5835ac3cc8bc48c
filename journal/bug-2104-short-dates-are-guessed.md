# Bug 2104: `send` read `27/1/6` as 2006

**Found by** a model-run tester, on real processes.

**How it showed.** `27/1/6` and `270106` were taken without a question, and put in another year.

**Cause.** Only a date with padding and separators was tried with its year first.

**Fix.** Any date that begins with two digits is, and six digits are first split in three.

**Test.** `test_a_short_date_that_may_begin_with_its_year_is_refused` in `tests/ingest/test_files.py`.

**Cost.** A file with `31/1/27` now needs `--day-first`, as one with `31/01/27` did. Such a cell is parsed six times, where it was four.
