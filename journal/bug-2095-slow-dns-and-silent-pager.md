# Bug 2095: slow DNS blocked other receivers, and four smaller faults

**Found by** a model-run design review, the first two with mocks.

| fault | cause | fix | test |
|---|---|---|---|
| One slow name blocked other receivers and actuators | Each send to an Alertmanager made a lookup, and uvloop has two threads for those | Every outgoing call shares one lookup for each name, on a thread of its own. An Alertmanager whose name is slow is paged at its last addresses | `tests/actuators/test_lookups.py` |
| A query whose answers cannot be stored said nothing | The refusal was swallowed | Fixed with [795](bug-795-only-the-leader-asked.md) | `tests/gateway/test_query_turns.py` |
| A failing `pager` raised no trouble | Only named receivers counted | It is the trouble `pager` | `tests/executor/test_what_receivers_have.py` |
| HTTP sessions leaked | One was kept for each peer's address | It closes with its last call | `tests/actuators/test_lookups.py` |
| A new sort of page could be misrouted | Routing has a list of the keys that begin with several words | A test reads the keys in the source, and fails for one that the list lacks | `tests/gate/test_page_keys.py` |

Sharing lookups on the loop's own threads, as the review proposed, would still let two slow names block all others.
The review also proposed fields on `Cause` in place of the list. Gateways' `Warn` records and pages from 0.8.0 have only a key, so the list would have stayed beside them. The test does not see a key that is built away from the call that raises it.

**Cost.** [Within the noise](what-receivers-have.md#cost) for an Alertmanager.
