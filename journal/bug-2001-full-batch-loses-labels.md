# Bug 2001: a Collector's default batch lost labels

**Found by** a model-run tester, on real processes of 0.8.0. The answer was a plain 200, but 1,446 of 8,192 records had no labels, and an action that took one as a parameter never ran.

**Cause.** A request stored at most 4 MiB of labels, and a series 64 KiB. The rest were dropped in silence.

**Fix.** Both limits are gone. Labels count towards a request's 48 MiB, and a record that finds no room there is left out whole and reported.

**Test.** `tests/ingest/test_stored_labels.py`, for remote write, OTLP metrics and OTLP logs.

**Cost.** See [the design](labels-in-every-batch.md). A request with over 56 MiB of different labels now has records refused, which used to count without them.
