# Bug 308: a webhook's redirect page put its URL's key into the log

Found by a model-run tester of clients and connectors.

## How it showed

With `?code=KEY%3D%3D&clientId=ops`, a redirect page that repeats the address with `&amp;` was quoted in the action's
note, the log and a page.

## Cause

Only the whole raw query and each decoded value were hidden, so any other escaping passed. The user, the Basic header
and a pager's path were never hidden.

## Fix

Escaping leaves letters and digits alone. So each run of four or more of them in a user, a password, a query's value or
a pager's path is hidden, as are the whole values, each `name=value` and the Basic header.

## Test

`tests/actuators/test_webhook.py::test_no_part_of_a_urls_credentials_is_quoted_however_the_answer_escapes_them`.

## Cost

A word that is also part of the credentials shows as `***` in a target's notes. Time was not measured.
