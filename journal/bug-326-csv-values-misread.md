# 326. CSV values are misread in silence

Found by a model-run tester of the clients. `1.234` beside `0,5` was read as a thousandth of what it meant, and a column with no heading was dropped.

**Cause.** Each cell was judged alone, and stray cells were looked for only past the last heading.

**Fix.** A decimal comma anywhere in a file puts such a number in doubt, in either order. A cell under no heading is refused in long and wide tables, except in the first column.

**Test.** `tests/ingest/test_files.py`. The script passes.

**Cost.** See [165](bug-165-csv-offsets-and-marks.md).
