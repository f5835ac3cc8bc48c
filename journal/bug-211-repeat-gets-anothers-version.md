# Bug 211: a repeated policy got another person's version

**Found by** the model-run tester of clients and telemetry.

**How it showed.** A `PUT` that changed nothing got version 1, and its repeat after another edit got 2.

**Cause.** The receipt had no version, so the gateway gave the present one.

**The fix.** The record says at which version the text was in force, and the receipt keeps that. A gateway's own refusal of a
keyed policy or inventory is logged too, so that a repeat gets its first answer and a refused one stays refused.

**Tests.** Two tests in `tests/gateway/test_repeats.py`. The case passes.

**Cost.** `configure` records and receipts have new fields. For a receipt of 0.6.0 the answer is the version that the request
named. It was not timed.
