# Bug 204: a page fired for four hours after its cause had gone

Found by a model-run tester of Kubernetes, discovery and paging, and one of actions and rules.

## How it showed

An Alertmanager whose link was down for 10 s never got a resolve. A machine that was restarted never resolved its
trouble's page.

## Cause

A resolve was finished once any peer had taken it. Trouble pages were only in memory.

## Fix

The pager keeps each resolve for each URL, and sends them in batches every 15 s until all its peers have taken them.
That list is in memory, but each zone's executor has one. Trouble pages are listed in `DATA/troubles`, and the next
executor resolves those that it has not raised again after 30 s. Their alerts live 15 minutes, for a machine that cannot
write or never returns.

## What did not work

A life of a minute or two for every alert was rejected by reasoning: an Alertmanager whose clock is that far ahead would
never fire it.

## Test

`tests/actuators/test_pager.py::test_a_peer_that_missed_a_resolve_gets_it_later`, and `tests/executor/test_paging.py`.

## Cost

A sound peer gets each resolve once more. Time was not measured.
