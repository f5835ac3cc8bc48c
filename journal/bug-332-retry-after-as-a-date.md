# Bug 332: a webhook's `Retry-After` as a date asked for no wait

Found by a model-run tester of clients and connectors, by reading.

## How it showed

A 429 with a date an hour ahead gave a wait of 0.

## Cause

Only digits were read, although HTTP allows a date.

## Fix

Webhooks and models share one function, which reads both.

## Test

`tests/actuators/test_webhook.py::test_a_wait_may_be_given_as_a_date`.

## Cost

Time was not measured.
