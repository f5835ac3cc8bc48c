# 338. A CSV's `GMT+1` was still reversed unless it directly followed the minutes

Found by a model-run tester who tried the fix of [165](bug-165-csv-offsets-and-marks.md). That fix had also begun to refuse `2027-01-06_13:05:00`, and `--month-first` read `27-01-06` as 2006.

**Cause.** The pattern looked for a time of day before the name, to keep clear of dates like `31-Jan-27`.

**Fix.** Any word before an offset counts, unless dateutil knows it as a month or a part of a time. An underscore may part date and time. Under `--month-first` such a date is refused.

**Test.** `tests/ingest/test_files.py`. The script passes.

**Cost.** Not timed again: only written dates take this path.
