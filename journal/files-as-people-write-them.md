# Files as people write them

**Problem (bug 3027).** A model-run tester found three silent misreadings. A key that an inventory repeats dropped its first value, even `"protected": true`. The racks `r1` and `"r1 "` were two racks, each with a budget. And the parameter `1.10` reached the actuator as 1.1.
An inventory's errors gave a byte's offset, and a CSV file got "invalid character (byte 0)".

**Rule.** What could mean two things is refused, and the error says where and how to write each meaning. `json_text.py` is the one reader for JSON that a person may have written: inventories, patches, orders, receivers, `cluster.json` and `client.json`.

| to find a repeated key | verdict |
|---|---|
| Ask msgspec | It has no such check |
| Decode and encode again, and compare the number of colons | Not built. An escaped colon fools it, and it cannot name the key |
| **Read the text once more with the standard library's `object_pairs_hook`** | Chosen |

**Cost.** A patch takes 6.1 µs to decode, in place of 1.0, beside the 750 µs that a gateway spends on it. An inventory of 400,000 services takes 2.1 CPU-seconds in place of 1.0. Each is one measurement, on a busy host.
Lines of events are not checked, because they are the hot path and programs write them.

A number is refused as a parameter only if it is not spelt as the actuator would get it. That also refuses `0.50`, which is surely a number, because nothing tells it from a version. A policy that a cluster already has still loads.
A rack with a space at one end is refused, and not trimmed, since a user's text stays as it is. That was harsher than I expected: one such rack stalls a whole inventory source, so the changelog says to correct it before upgrading.

**Tests.** `tests/policy/test_written_inventories.py`, `tests/policy/test_as_written.py`, and one on a cluster in `tests/operations/test_configuration.py`.
