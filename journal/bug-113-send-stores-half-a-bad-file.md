# 113. Sending a file stores most of it and then refuses it

Found by a model-run tester of the clients. A CSV's last row was dated 9999-12-31. 31,944 of 40,000 events were stored, and stored again with the corrected file.

**Cause.** A written date had no range check, so the gateway refused what the check of the whole file had passed. It refuses no other single event that a table can make.

**Fix.** `read_time` has the gateway's limit.

**Test.** `tests/ingest/test_files.py::test_times_that_a_parser_would_guess_at_are_refused`. The script passes.

**Cost.** See [165](bug-165-csv-offsets-and-marks.md).
