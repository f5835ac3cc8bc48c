# 165. A CSV's `UTC+01:00` is stored with the sign reversed, and a byte order mark can hide its first column

Found by a model-run tester of the clients. Old samples passed for new and drained a healthy host. With `--encoding utf-8`, `host` became a label.

**Cause.** dateutil reads a name before an offset as POSIX does. And only the default encoding dropped the mark.

**Fix.** `UTC` and `GMT` before an offset are dropped before parsing, and any other name there is refused. The mark is dropped from every line, since joined files
have several. A UTF-8 file that is read as cp1252 is refused. The first pattern also refused `AM-05:00`, which a test caught.

**Test.** `tests/ingest/test_files.py`. Both scripts pass, and none of 50 variants of a sample, as spreadsheets save it, is misread.

**Cost.** A file of 200,000 rows took `send --dry-run` 2.2 and 2.6 s of CPU (0.6.0: 2.2 and 2.9), and one of three rows 0.8 s (0.7), at a load of about 50.
