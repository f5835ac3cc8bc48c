# Bug 325: `send_columns` gave every host every value

**Found by** the model-run tester of clients and connectors.

**How it showed.** 40 series and a 40 by 1 array of values stored 1,600 events.

**Cause.** NumPy pairs each item of a row with each item of a column.

**The fix.** Only scalars are broadcast. Arrays of two shapes are rejected.

**Tests.** `test_a_column_of_another_shape_is_not_paired_with_every_series`. The tester's script passes.

**Cost.** A program that broadcast a row against a column on purpose must expand them itself. It was not timed.
