# Bug 523: a setting gets 400, and its copy under the same key gets 200

**Found by** a model-run tester who read the open bugs for their mechanisms. The setting named a file that appeared between the two copies.

**Cause.** Only the gate keeps receipts, and a gateway refused this by itself. Policies and inventories had their own way round that. Settings, retractions, machines, large patches,
acceptances and orders about an unknown action had none.

**Fix.** One record, `Refused`, wraps any order and gives it its receipt (`gateway/api/orders.py`). If a copy took effect before, the gate gives that answer instead.
A setting is known by a keyed digest of its value, so a refused value is never logged. An order that the gateway carries out itself, an acceptance or a member's replacement, first logs an `Intent`,
to which the gate says only whether a copy was refused.

**Options.** A `refusal` field on every order would have been shorter, but `recover` and the log's leader read some records by type, and would have taken refused ones for real.
An `Intent` before every order would need no digest, but two copies that race could get different answers.

**Tests.** `tests/operations/test_late_orders.py`.

**Cost.** A log record for each such refusal, and one for each poll of a replacement. A body that cannot be parsed is still refused at once, as every copy of it will be.
