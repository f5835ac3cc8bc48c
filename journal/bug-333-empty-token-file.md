# Bug 333: an empty `tokenFile` logged in as nobody

Found by a model-run tester of clients and connectors, by reading.

## How it showed

It was not seen on a running cluster. A server that allows anonymous requests would answer 403, which fails an action
that another machine could do.

## Cause

The client library sends no token if the file is empty, as it may be while it is rewritten.

## Fix

That is a failure to log in, so the machine leaves the action to the others, and says why.

## Test

`tests/actuators/kubernetes/test_kubeconfig.py::test_an_empty_token_file_is_no_login`. Its server allows no anonymous
requests, so it checks that the cause is named.

## Cost

Time was not measured.
