# 311. CSV times are misread in silence

Found by a model-run tester of the clients: `13.45` as 13:00:00.45, `27-01-06` as 2006, and `Wed, 2027-01-06` as June under `--day-first`.

**Cause.** Python's ISO parser makes seconds of any fraction. The year was never tried first, and was seen only at the start.

**Fix.** A fraction that follows no seconds is refused. Three pairs of digits are also read year first, and refused if that differs. A date that begins with a full year
has its month next, wherever it stands. The same parser took the offset in `2027-01-06+01:00` for a time of day, which is refused too.

**Test.** `tests/ingest/test_files.py`. The script passes.

**Cost.** `31.01.27` now needs `--day-first`. For the time, see [165](bug-165-csv-offsets-and-marks.md).
