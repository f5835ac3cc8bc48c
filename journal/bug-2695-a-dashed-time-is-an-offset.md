# Bug 2695: `send` read a dashed time of day as an hour and an offset

**Found by** a model-run tester, through `galewatch send`.

**How it showed.** `2027-01-09 12-15-05` became 17:00, whatever `--timezone` said. The interval `12:00-13:00` became 01:00 on the next day.

**Cause.** Both parsers take an offset straight after a bare hour, and one of up to 24 hours.

**Fix.** A westward offset after a bare hour is refused as ambiguous, and so is one beyond -12:00. An interval that ends by noon, such as `09:00-10:00`, is a sound ISO 8601 time, and is read as one.

**Test.** `tests/ingest/test_dashed_times.py`, which failed without the fix.

**Cost.** One more comparison for each written time. It was not timed.
