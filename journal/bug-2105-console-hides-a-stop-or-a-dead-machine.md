# Bug 2105: the console hid a stop or a dead machine, and gave false reasons

**Found by** a model-run tester, in Chromium.

| how it showed | cause | fix |
|---|---|---|
| With no quorum, a new tab learnt neither of a stop nor of the outage | Signing in needs a quorum | The form asks `/v1/status` with the token, and shows what an open tab would |
| Five disk warnings hid a dead machine | Each machine had one `problem`, a warning could take its place, and the first three were shown | The overview puts an outage before a warning and says `down`. Banners go by gravity |
| After Back, the Target box disagreed with the list | The box was left alone while it had the focus | It follows the address |
| A host that fell silent while failing was "not needed" | Unknown evidence and health had one answer | `why` has the state `unknown`, and names conditions with no samples or no whole run |
| A rack's page marked no drained or held host | Its rows came from the inventory alone | The gate adds what is in force, and each hold that covers the host |
| A double tap on Confirm opened the next row's dialog | The dialog closed in 50 ms | After a tap it stays for 0.7 s. The order is sent at once |

Smaller ones: a filter or search that finds nothing says that it needs a whole id or alias, a host's timeline leaves out a tenant of the same id, a late approval says why the action was cancelled, and two forms refuse empty values.
Filters for failed and cancelled actions would be a feature, and were not added.

**Tests.** `tests/operations/test_console_in_trouble.py`, in Chromium, and the last test of `tests/runbooks/test_prospects.py`. Of the smaller ones, only the filter has a test.

**Cost.** A rack's page tries each hold on up to 500 hosts. Not timed.
