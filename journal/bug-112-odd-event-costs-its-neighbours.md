# Bug 112: one odd event cost the producer the sound ones before it

**Found by** the model-run tester of clients and telemetry.

**How it showed.** A NumPy float, or text that is not Unicode, raised `TypeError` or `UnicodeEncodeError` from `add`. Leaving
`async with` then skipped the flush.

**Cause.** Only a `Rejected` leads to that flush, and encoding ran outside the check.

**The fix.** `add`, `send` and `send_columns` raise `BatchRejected` for what they cannot encode.

**Tests.** `test_what_cannot_be_encoded_costs_no_event_before_it`. The case passes.

**Cost.** Not measured. Those calls raise another exception than before.
