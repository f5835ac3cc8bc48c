# Bug 414: a producer that resumed from far back dropped every batch

**Found by** a model-run tester of the clients and connectors, on real processes.

**How it showed.** A program resumed 80 batches back and went on after `too_old`, as the manual says. Its 40 new batches were never stored.

**Cause.** The producer dropped the batch but kept its number, so every later batch was too old as well. `galewatch send` advanced the number by itself.

**Fix.** The producer advances it. `too_old` stays a plain `Rejected`: a `BatchRejected` would say that the batch is not stored.

**Test.** `test_a_producer_that_resumes_from_far_back_goes_on_to_its_new_batches` in `tests/client/test_doubt.py`.

**Cost.** A program that added one to `next_seq` after `too_old`, which no manual described, must stop doing so. Not timed: it is one addition, on a refusal.

**Beside it.** `send_columns` had come to refuse a row of series and a column of times with a table of values, which 0.6.0 broadcast rightly. It now refuses only
shapes whose product is larger than each of them. `test_rows_and_columns_are_broadcast_to_a_table_of_values` holds that.
